#include "cli/archive/archive_rows.h"

#include "cli/archive/scratch.h"
#include "posix/terminate_signal.h"

namespace tercet::cli {
namespace {

Result<> NotInterrupted() {
  return posix::TimesAskedToTerminate() == 0 ? Result<>() : Fail(Code::kUnavailable, "the export was interrupted");
}

}  // namespace

Result<> ReadArchivedRows(archive::Repository& place, const archive::ArchivedState& moment,
                          const archive::Selection& selection, const std::string& scratch_in,
                          const transfer::RowSink& sink) {
  const auto pass_on = [&sink](const Row& row) {
    return NotInterrupted().and_then([&] {
      return sink({row.key, row.live ? std::optional(row.value.view()) : std::nullopt, row.version,
                   row.live ? row.expires_at : 0});
    });
  };
  Result<> read =
      WithScratch(scratch_in, {.log_from = Severity::kError}, [&](PosixRuntime& runtime, const auto& scratch) {
        runtime.OnTerminate([&place] { place.Abandon(); });
        Result<> outcome;
        runtime.Offload(
            Pool::kRead, [&] { outcome = archive::ReadAt(place, moment, selection, scratch, pass_on); },
            [&runtime] { runtime.Stop(); });
        return runtime.Run().and_then([&outcome] { return outcome; });
      });
  return NotInterrupted().and_then([&read] { return read; });
}

}  // namespace tercet::cli
