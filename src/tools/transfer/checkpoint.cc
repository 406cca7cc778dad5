#include "tools/transfer/checkpoint.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>
#include <iomanip>
#include <map>
#include <sstream>
#include <vector>

#include "base/hash.h"
#include "posix/host.h"
#include "posix/whole_file.h"

namespace tercet::transfer {
namespace {

constexpr size_t kChecksumDigits = 8;

std::string ChecksumOf(std::string_view text) { return fmt::format("{:08x}", Checksum(text)); }

// /var/tmp outlasts a restart of the machine.
std::vector<std::filesystem::path> FoldersFor(const ImportSource& source) {
  std::vector<std::filesystem::path> folders;
  if (source.kind == ImportSource::Kind::kFile) folders.push_back(std::filesystem::path(source.name).parent_path());
  if (const char* chosen = secure_getenv("TMPDIR"); chosen != nullptr && *chosen != '\0') {
    folders.emplace_back(chosen);
  } else {
    folders.insert(folders.end(), {"/var/tmp", "/tmp"});
  }
  return folders;
}

std::string PrefixOf(const ImportSource& source) {
  return fmt::format(".tercet-import-{:016x}-", Hash(source.name, static_cast<uint64_t>(source.kind)));
}

std::string NameOf(const ImportSource& source, const Target& target) {
  return fmt::format("{}{:016x}-{}-{}", PrefixOf(source), target.cluster, target.slots.first, target.slots.last);
}

// By their paths.
std::map<std::string, Target> CheckpointsOf(const ImportSource& source) {
  const std::string prefix = PrefixOf(source);
  std::map<std::string, Target> found;
  for (const std::filesystem::path& folder : FoldersFor(source)) {
    std::error_code error;
    std::filesystem::directory_iterator entry(std::filesystem::canonical(folder, error), error);
    for (; entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (!name.starts_with(prefix) || !is_regular_file(entry->symlink_status(error))) continue;
      Target target;
      char dash = 0;
      std::istringstream(name.substr(prefix.size())) >> std::hex >> target.cluster >> std::dec >> dash >>
          target.slots.first >> dash >> target.slots.last;
      if (name == NameOf(source, target)) found.emplace(entry->path(), target);
    }
  }
  return found;
}

std::string AdviceToRemove(std::string_view paths) {
  return fmt::format(
      "Loading all rows again undoes what clients have since written to their keys, unless you give --missing, which "
      "brings only deleted keys back. To do either, remove {}",
      paths);
}

auto Unfinished(const ImportSource& source, std::string_view advice, std::string_view paths) {
  const char* const which = source.kind == ImportSource::Kind::kFile   ? "of this file"
                            : source.kind == ImportSource::Kind::kPipe ? "that began with the same key"
                                                                       : "from this server";
  return Fail(Code::kInvalid, fmt::format("nothing was loaded, since an earlier import {} has not finished. {}. {}",
                                          which, advice, AdviceToRemove(paths)));
}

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

ImportSource ImportSource::OfFile(const Input::Identity& file) { return {Kind::kFile, file.path, file.fingerprint}; }

ImportSource ImportSource::OfPipe(std::string_view first_key) { return {Kind::kPipe, std::string(first_key)}; }

ImportSource ImportSource::OfRedis(const Address& server, uint32_t database) {
  return {Kind::kRedis, fmt::format("{} {} {}", server.host, server.port, database)};
}

bool Target::MayOverlap(const Target& other) const {
  return (cluster == other.cluster || cluster == 0 || other.cluster == 0) && slots.first <= other.slots.last &&
         other.slots.first <= slots.last;
}

CheckpointFile::CheckpointFile(ImportSource source, Notice notice)
    : source_(std::move(source)), notice_(std::move(notice)), kernel_(posix::KernelId().value_or(1)) {}

Result<CheckpointFile> CheckpointFile::Open(ImportSource source, const Target& target, const Start& start,
                                            Notice notice) {
  std::vector<std::string> paths;
  Target earlier = target;
  for (const auto& [path, other] : CheckpointsOf(source)) {
    if (!target.MayOverlap(other)) continue;
    paths.push_back(path);
    earlier = other;
  }
  if (paths.size() > 1 || earlier.slots.first != target.slots.first || earlier.slots.last != target.slots.last) {
    return Unfinished(source, "Go on with it as the same user, and with the same --slots",
                      fmt::format("{}", fmt::join(paths, " ")));
  }
  CheckpointFile saved(std::move(source), std::move(notice));
  const bool surely_same_cluster = target.cluster != 0 && earlier.cluster != 0;
  const Result<> ready = paths.empty() ? saved.Create(target) : saved.Inherit(paths[0], surely_same_cluster, start);
  return ready.map([&saved] { return std::move(saved); });
}

Result<> CheckpointFile::Create(const Target& target) {
  for (const std::filesystem::path& folder : FoldersFor(source_)) {
    path_ = folder / NameOf(source_, target);
    file_ = posix::Fd(open(path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (file_) return Lock();
    // Its folder can't be listed, or another run has just begun.
    if (errno == EEXIST) return Unfinished(source_, "How far it came is not known", path_);
  }
  notice_(
      fmt::format("warning: can't create {}, so if this import is killed, nothing will know how far it came.", path_));
  return {};
}

Result<> CheckpointFile::Inherit(const std::string& path, bool surely_same_cluster, const Start& start) {
  path_ = path;
  file_ = posix::Fd(open(path_.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  if (!file_) return Unfinished(source_, "Only the account that ran it can go on with it", path_);
  const Result<std::string> content = Lock().and_then([this] { return ReadWholeFile(path_); });
  if (!content) return Fail(content.error());
  inherited_ = !content->empty();
  const std::optional<std::string> advice = inherited_ ? AdviceAgainst(start, *content) : std::nullopt;
  if (!advice) return {};
  const char* const doubt =
      surely_same_cluster ? "" : "It may have loaded another cluster, since a user without +info is not told which. ";
  return Unfinished(source_, doubt + *advice, path_);
}

Result<> CheckpointFile::Lock() {
  if (flock(file_.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return {};
  return Fail(Code::kUnavailable, "the same import is running already");
}

std::optional<std::string> CheckpointFile::AdviceAgainst(const Start& start, const std::string& content) const {
  if (source_.kind == ImportSource::Kind::kRedis) return "Nothing tells which keys it has loaded";
  const std::string line = content.substr(0, content.find('\n'));
  const std::string text = line.substr(std::min(kChecksumDigits, line.size()));
  uint64_t fingerprint = 0;
  uint64_t kernel = 0;
  uint64_t number = 0;
  Checkpoint saved;
  std::istringstream fields(text);
  fields >> fingerprint >> kernel >> number >> std::quoted(saved.without_doubts.done) >>
      std::quoted(saved.with_doubts.done);
  if (!fields || !line.starts_with(ChecksumOf(text))) return "How far it came is not known";
  saved.without_doubts.line = saved.with_doubts.line = number;
  if (start == saved.without_doubts || start == saved.with_doubts || start.line > number) return std::nullopt;
  std::string_view changed;
  if (source_.kind == ImportSource::Kind::kPipe) changed = "Go on only if the earlier lines are the same as then. ";
  if (fingerprint != source_.fingerprint)
    changed = "The file has changed since, so go on only if its earlier lines have not moved. ";
  if (kernel != 0 && kernel != kernel_) {
    return fmt::format(
        "{}Its machine has stopped, so any row from line {} on may or may not be loaded. To send those again, which "
        "undoes what clients have since written to their keys, add {}",
        changed, number, saved.with_doubts.Flags());
  }
  if (!saved.has_doubts()) return fmt::format("{}{}", changed, saved.HowToGoOn());
  return fmt::format("{}Some rows from line {} on may or may not be loaded. {}", changed, number, saved.HowToGoOn());
}

std::string CheckpointFile::HowToBeginAgain() const { return file_ ? ". " + AdviceToRemove(path_) : ""; }

void CheckpointFile::Save(const Checkpoint& checkpoint, bool final) {
  if (!file_) return;
  const std::string text =
      fmt::format(R"( {} {} {} "{}" "{}")", source_.fingerprint, final ? 0 : kernel_, checkpoint.with_doubts.line,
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
