#include "control/admin/operations.h"

#include <array>

#include "control/admin/admin_server.h"
#include "control/admin/archivist.h"
#include "control/admin/node_confirmer.h"
#include "control/admin/purger.h"
#include "control/admin/time_confirmer.h"

namespace tercet::control {
namespace {

struct Row {
  std::unique_ptr<Operation> (*make)(const OperationContext&);
  void (*serve)(Peers&, const Operations::Finder&, size_t row);
};

// Any other request is an order, and needs an admin key.
bool OnlyLooks(const auto& /*request*/) { return false; }
bool OnlyLooks(const GetSettings& /*request*/) { return true; }
bool OnlyLooks(const AdminRequest& request) { return request.verb == AdminRequest::Verb::kStatus && !request.as_order; }

template <class Kind, class Request>
void ServeRequest(Peers& peers, const Operations::Finder& find, size_t row) {
  peers.Serve<Request>([&peers, find, row](const Process&, const Request& request, Responder<Request> respond) {
    if (const Result<> may = OnlyLooks(request) ? Result<>() : peers.CheckAdmin(); !may)
      return respond(Fail(may.error()));
    const auto found = find();
    if (!found) return respond(AdminReply{.redirect = found.error()});
    Kind& operation = static_cast<Kind&>((**found)[row]);
    if constexpr (requires { operation.Handle(request); }) {
      respond(operation.Handle(request));
    } else {
      operation.Handle(request, std::move(respond));
    }
  });
}

template <class Kind, class... Requests>
constexpr Row RowOf() {
  return {[](const OperationContext& context) -> std::unique_ptr<Operation> { return std::make_unique<Kind>(context); },
          [](Peers& peers, const Operations::Finder& find, size_t row) {
            (ServeRequest<Kind, Requests>(peers, find, row), ...);
          }};
}

// Each row names an operation, and then its requests.
constexpr std::array kRows = {
    RowOf<AdminServer, AdminRequest, KeepNode, ConfirmErased, GetSettings, ChangeSetting>(),
    RowOf<Archivist, StartArchive, StopArchive, TakeSnapshot>(),
    RowOf<TimeConfirmer, ConfirmTime>(),
    RowOf<NodeConfirmer, ConfirmNodes>(),
    RowOf<Purger, Purge>(),
};

}  // namespace

void Operations::Serve(Peers& peers, const Finder& find) {
  for (size_t row = 0; row < kRows.size(); ++row) kRows[row].serve(peers, find, row);
}

Operations::Operations(OperationContext context) : context_(std::move(context)) {
  for (const Row& row : kRows) all_.push_back(row.make(context_));
}

void Operations::Tick() {
  for (const auto& operation : all_) operation->Tick();
}

void Operations::OnCheckIn(const CheckIn& check_in, CheckInReply& reply) {
  for (const auto& operation : all_) operation->OnCheckIn(check_in, reply);
}

void Operations::Describe(StatusInput& status_input) const {
  for (const auto& operation : all_) operation->Describe(status_input);
}

}  // namespace tercet::control
