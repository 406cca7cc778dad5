#include "cli/gateway/note_sender.h"

#include <fmt/core.h>

#include "base/text.h"

namespace tercet::cli {
namespace {

// The next node is tried after this long, while the earlier ones may still answer.
constexpr Duration kTryNextAfter = 250ms;
constexpr size_t kMostErrands = 12;
constexpr size_t kLongestAnswer = 1 * kKiB;

}  // namespace

NoteSender::NoteSender(Runtime& runtime, gateway::Shared& shared, Hooks hooks)
    : runtime_(runtime), shared_(shared), hooks_(std::move(hooks)), turn_(runtime.Random()) {}

void NoteSender::Send() {
  const std::vector<Address> nodes = hooks_.nodes();
  if (errands_.size() == kMostErrands) errands_.pop_front();
  Errand& errand = errands_.emplace_back();
  errand.note_sender = this;
  errand.node = favourite_ ? *std::exchange(favourite_, std::nullopt) : nodes[turn_++ % nodes.size()];
  errand.stream = runtime_.network().Connect(errand.node);
  errand.stream->SetHandler(&errand);
  errand.stream->Write(NoteLine(hooks_.compose()));
  next_.Reset();
  runtime_.After(kTryNextAfter, next_.Bind([this] { Send(); }));
}

void NoteSender::Hush() {
  errands_.clear();
  next_.Reset();
}

// An error is no answer: it comes from a release that has no gateways, or from a port that wants TLS.
size_t NoteSender::Errand::OnInput(const Bytes& input) {
  const std::string_view line = input.view().substr(0, std::min(input.view().find('\r'), kLongestAnswer));
  if (line.size() == input.size()) return 0;
  NoteSender& self = *note_sender;
  const bool taken = line.starts_with('+');
  if (!taken || !self.shared_.KeepsTo(ParseDecimal<uint64_t>(line.substr(1)).value_or(0))) {
    stream->SetHandler(nullptr);
    OnClosed({Code::kInvalid, taken ? std::string(gateway::kOtherCluster) : "it says " + Printable(line)});
    return 0;
  }
  if (!input.view().ends_with(kNoteNotKept)) self.favourite_ = node;
  self.Hush();
  self.runtime_.After(GatewayNote::kSentEvery, self.next_.Bind([&self] { self.Send(); }));
  self.hooks_.answered();
  return 0;
}

void NoteSender::Errand::OnClosed(const Error& why) {
  note_sender->problem_ = fmt::format("{}: {}", ToString(node), why.message);
  stream.reset();
}

}  // namespace tercet::cli
