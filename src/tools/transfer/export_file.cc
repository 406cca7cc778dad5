#include "tools/transfer/export_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>

#include "posix/data_folder.h"
#include "posix/fd.h"
#include "tools/transfer/empty_export.h"
#include "tools/transfer/json_lines.h"
#include "tools/transfer/progress.h"

namespace tercet::transfer {
namespace {

using Source = std::function<Result<>(const RowSink&)>;

constexpr size_t kWriteBytes = 256 * kKiB;

Result<uint64_t> WriteRows(const posix::Fd& file, const std::string& name, const Source& source, const Notice& notice) {
  if (!file) return posix::SystemFailure("can't open", name);
  std::string lines;
  uint64_t rows = 0;
  Progress progress;
  const auto flush = [&]() -> Result<> {
    for (std::string_view rest = lines; !rest.empty();) {
      const ssize_t count = write(file.get(), rest.data(), rest.size());
      if (count < 0) return posix::SystemFailure("can't write", name);
      rest.remove_prefix(count);
    }
    lines.clear();
    if (progress.Due()) notice(fmt::format("Rows so far: {}.", rows));
    return {};
  };
  const auto add = [&](const Row& row) {
    if (rows > 0) lines += '\n';
    AppendJsonLine(lines, row);
    lines.pop_back();  // The line ends only once it is known whether it is the last.
    if (++rows == 1) lines += kExportBegins;
    return rows > 1 && lines.size() < kWriteBytes ? Result<>() : flush();
  };
  const auto end = [&] {
    if (rows > 0) lines.append(kExportEnds).append("\n");
    return flush();
  };
  return source(add).and_then(end).map([&] { return rows; });
}

}  // namespace

Result<uint64_t> WriteExportFile(const std::string& path, const Source& source, const Notice& notice) {
  if (IsStandardOutput(path)) {
    return WriteRows(posix::Fd(dup(STDOUT_FILENO)), "the standard output", source, notice);
  }
  // A rename would replace a pipe or a device.
  if (struct stat found{}; stat(path.c_str(), &found) == 0 && !S_ISREG(found.st_mode)) {
    return WriteRows(posix::Fd(open(path.c_str(), O_WRONLY | O_CLOEXEC)), path, source, notice);
  }
  const std::string partial = path + ".partial";
  const posix::Fd file(open(partial.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return posix::SystemFailure("can't create", partial);
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return posix::SystemFailure("another export is writing", partial);
  if (ftruncate(file.get(), 0) != 0) return posix::SystemFailure("can't write", partial);
  Result<uint64_t> rows = WriteRows(file, partial, source, notice);
  if (rows && *rows == 0) MarkAsEmptyExport(file);
  if (rows && (fsync(file.get()) != 0 || rename(partial.c_str(), path.c_str()) != 0)) {
    rows = posix::SystemFailure("can't save", path);
  }
  if (!rows) unlink(partial.c_str());
  const std::string folder = (std::filesystem::path(".") / path).parent_path();
  return rows.and_then(
      [&](uint64_t count) { return posix::OpenSharedFolder(folder)->SyncFolder(".").map([count] { return count; }); });
}

}  // namespace tercet::transfer
