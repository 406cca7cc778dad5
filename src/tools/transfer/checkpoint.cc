#include "tools/transfer/checkpoint.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>
#include <iomanip>
#include <sstream>

#include "base/hash.h"
#include "posix/host.h"
#include "posix/whole_file.h"

namespace tercet::transfer {
namespace {

constexpr size_t kChecksumDigits = 8;

std::string ChecksumOf(std::string_view text) { return fmt::format("{:08x}", Checksum(text)); }

}  // namespace

std::string Start::Flags() const {
  return fmt::format("--from-line {}{}{}", line, done.empty() ? "" : " --done ", done);
}

std::string Checkpoint::HowToGoOn() const {
  if (!has_doubts()) return "To go on after the rows that are done, add " + with_doubts.Flags();
  return fmt::format(
      "To go on without them, add {}. To send them again, which undoes what clients have since written to their keys, "
      "add {}. With --missing as well, no key that exists is changed",
      without_doubts.Flags(), with_doubts.Flags());
}

Result<CheckpointFile> CheckpointFile::Open(const Input& input, std::string_view task, const Start& start,
                                            Notice notice) {
  CheckpointFile saved(std::move(notice));
  if (!input.identity()) return saved;
  const std::filesystem::path path = input.identity()->path;
  std::error_code none;
  for (const std::filesystem::path& folder : {path.parent_path(), std::filesystem::temp_directory_path(none)}) {
    saved.path_ = folder / fmt::format(".tercet-import-{:016x}", Hash(task, Hash(path.string())));
    posix::Fd file(open(saved.path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (struct stat found{}; !file || fstat(file.get(), &found) != 0 || !S_ISREG(found.st_mode)) continue;
    if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
      return Fail(Code::kUnavailable, "the same import is running already");
    saved.inherited_ = lseek(file.get(), 0, SEEK_END) > 0;
    saved.file_ = std::move(file);
    saved.fingerprint_ = input.identity()->fingerprint;
    saved.kernel_ = posix::KernelId().value_or(1);
    return saved.CheckGoesOn(start).map([&saved] { return std::move(saved); });
  }
  saved.notice_(fmt::format("warning: can't create {}, so if this import is killed, nothing will know how far it came.",
                            saved.path_));
  return saved;
}

Result<> CheckpointFile::CheckGoesOn(const Start& start) const {
  const Result<std::string> whole = ReadWholeFile(path_);
  if (!whole || whole->empty()) return whole.map([](const std::string&) {});
  const auto refuse = [this](std::string_view advice) {
    return Fail(Code::kInvalid,
                fmt::format("nothing was loaded, since an earlier import of this file has not finished. "
                            "{}. To load all rows again, remove {}",
                            advice, path_));
  };
  const std::string line = whole->substr(0, whole->find('\n'));
  const std::string text = line.substr(std::min(kChecksumDigits, line.size()));
  uint64_t fingerprint = 0;
  uint64_t kernel = 0;
  uint64_t number = 0;
  Checkpoint saved;
  std::istringstream fields(text);
  fields >> fingerprint >> kernel >> number >> std::quoted(saved.without_doubts.done) >>
      std::quoted(saved.with_doubts.done);
  if (!fields || !line.starts_with(ChecksumOf(text))) return refuse("How far it came is not known");
  saved.without_doubts.line = saved.with_doubts.line = number;
  if (start == saved.without_doubts || start == saved.with_doubts || start.line > number) return {};
  const std::string_view changed =
      fingerprint == fingerprint_ ? ""
                                  : "The file has changed since, so go on only if its earlier lines have not moved. ";
  if (kernel != 0 && kernel != kernel_) {
    return refuse(
        fmt::format("{}Its machine has stopped, so any row from line {} on may or may not be loaded. To send "
                    "those again, which undoes what clients have since written to their keys, add {}",
                    changed, number, saved.with_doubts.Flags()));
  }
  if (!saved.has_doubts()) return refuse(fmt::format("{}{}", changed, saved.HowToGoOn()));
  return refuse(
      fmt::format("{}Some rows from line {} on may or may not be loaded. {}", changed, number, saved.HowToGoOn()));
}

void CheckpointFile::Save(const Checkpoint& checkpoint, bool final) {
  if (!file_) return;
  const std::string text =
      fmt::format(R"( {} {} {} "{}" "{}")", fingerprint_, final ? 0 : kernel_, checkpoint.with_doubts.line,
                  checkpoint.without_doubts.done, checkpoint.with_doubts.done);
  const std::string line = ChecksumOf(text) + text + "\n";
  const bool syncs = !std::exchange(synced_, true) || final;
  if (pwrite(file_.get(), line.data(), line.size(), 0) == std::ssize(line) && (!syncs || fsync(file_.get()) == 0))
    return;
  notice_(fmt::format("warning: {}. If this import is killed, nothing will know how far it came.",
                      posix::SystemError(errno, "can't write", path_).message));
  Remove();
}

void CheckpointFile::Remove() {
  if (file_) unlink(path_.c_str());
  file_ = posix::Fd();
}

}  // namespace tercet::transfer
