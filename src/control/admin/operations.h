#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "control/admin/operation.h"

namespace tercet::control {

// One leader's admin operations.
class Operations {
 public:
  // Gives the operations of the present leader, or says where to ask instead.
  using Finder = std::function<tl::expected<Operations*, Redirect>()>;

  // Answers the requests of every operation, for as long as `peers` lives.
  static void Serve(Peers& peers, const Finder& find);

  explicit Operations(OperationContext context);

  Operation& operator[](size_t row) { return *all_[row]; }
  void Tick();
  void OnCheckIn(const CheckIn& check_in, CheckInReply& reply);
  void Describe(StatusInput& status_input) const;

 private:
  const OperationContext context_;
  std::vector<std::unique_ptr<Operation>> all_;
};

}  // namespace tercet::control
