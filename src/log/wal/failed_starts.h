#pragma once

#include "runtime/runtime.h"

namespace tercet {

// Since when read errors in the log have failed every start. An outage passes, and bad blocks don't. Calls block.
class FailedStarts {
 public:
  explicit FailedStarts(Runtime& runtime);

  // Whether the errors must be taken for damage.
  bool lasting() const { return lasting_; }
  void NoteFailure();
  void NoteSuccess();

 private:
  Runtime& runtime_;
  bool noted_ = false;
  bool lasting_ = false;
};

}  // namespace tercet
