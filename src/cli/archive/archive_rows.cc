#include "cli/archive/archive_rows.h"

#include <fmt/core.h>

#include "cli/archive/scratch.h"
#include "posix/terminate_signal.h"
#include "runtime/schedule.h"

namespace tercet::cli {
namespace {

Result<> NotInterrupted(std::string_view command) {
  if (posix::TimesAskedToTerminate() == 0) return {};
  return Fail(Code::kUnavailable, fmt::format("the {} was interrupted", command));
}

}  // namespace

transfer::Row TransferRow(std::string_view key, const Row& row) {
  return {key, row.live ? std::optional(row.value.view()) : std::nullopt, row.version, row.live ? row.expires_at : 0};
}

Result<> WorkOnArchive(archive::Repository& place, const std::string& scratch_in, std::string_view command,
                       const std::function<Result<>(const std::shared_ptr<FileStore>&)>& work,
                       const std::function<void()>& tell_progress) {
  Result<> done =
      WithScratch(scratch_in, {.log_from = Severity::kError}, [&](PosixRuntime& runtime, const auto& scratch) {
        runtime.OnTerminate([&place] { place.Abandon(); });
        const Ticker progress(runtime, 5s, [&tell_progress] { tell_progress(); });
        Result<> outcome;
        runtime.Offload(
            Pool::kRead, [&] { outcome = work(scratch); }, [&runtime] { runtime.Stop(); });
        return runtime.Run().and_then([&outcome] { return outcome; });
      });
  return NotInterrupted(command).and_then([&done] { return done; });
}

Result<> ReadArchivedRows(archive::Repository& place, const archive::ArchivedState& moment,
                          const archive::Selection& selection, const std::string& scratch_in,
                          const transfer::RowSink& sink) {
  const auto pass_on = [&sink](const Row& row) {
    return NotInterrupted("export").and_then([&] { return sink(TransferRow(row.key, row)); });
  };
  const auto read = [&](const auto& scratch) { return archive::ReadAt(place, moment, selection, scratch, pass_on); };
  return WorkOnArchive(place, scratch_in, "export", read, [] {});
}

}  // namespace tercet::cli
