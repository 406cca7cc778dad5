#include "tools/transfer/empty_export.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <optional>

namespace tercet::transfer {
namespace {

constexpr const char* kAttribute = "user.tercet.no_rows";

std::optional<std::string> MarkFor(const posix::Fd& file) {
  struct stat found {};
  if (fstat(file.get(), &found) != 0 || found.st_size != 0) return std::nullopt;
  return fmt::format("{}.{:09}", found.st_mtim.tv_sec, found.st_mtim.tv_nsec);
}

}  // namespace

void MarkAsEmptyExport(const posix::Fd& file) {
  if (const auto mark = MarkFor(file)) fsetxattr(file.get(), kAttribute, mark->data(), mark->size(), 0);
}

bool IsEmptyExport(const posix::Fd& file) {
  const std::optional<std::string> mark = MarkFor(file);
  if (!mark) return false;
  std::string found(mark->size(), '\0');
  return fgetxattr(file.get(), kAttribute, found.data(), found.size()) == std::ssize(found) && found == *mark;
}

}  // namespace tercet::transfer
