#include "tools/transfer/input.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <filesystem>

#include "base/hash.h"
#include "base/spelling.h"
#include "tools/transfer/empty_export.h"

namespace tercet::transfer {
namespace {

constexpr size_t kReadBytes = 1 * kMiB;
// JSON may spell each byte with six.
constexpr size_t kMaxLineBytes = 7 * kMaxValueBytes;

struct Signature {
  std::string_view start;
  std::string_view advice;
};

constexpr Signature kNotText[] = {
    {"\xFF\xFE", "is UTF-16; save it as UTF-8"},
    {"\xFE\xFF", "is UTF-16; save it as UTF-8"},
    {"\x1F\x8B", "is compressed; pipe it through zcat, and give - as the file"},
    {"PK\x03\x04", "is a workbook or a zip file; save it as CSV"},
    {"REDIS0", "is a dump of Redis; load it into a server, and use --redis"},
};

}  // namespace

Result<Input> Input::Open(const std::string& path) {
  posix::Fd file(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return posix::SystemFailure("can't open", path);
  Input input(path == "-" ? "the standard input" : path, std::move(file));
  input.empty_export_ = IsEmptyExport(input.file_);
  std::error_code irregular;
  const auto whole_path = std::filesystem::canonical(path == "-" ? "/dev/stdin" : path, irregular);
  const uint64_t size = std::filesystem::file_size(whole_path, irregular);
  if (auto filled = input.Fill(); !filled) return Fail(filled.error());
  if (!irregular) input.identity_ = {whole_path, Hash(input.buffer_, size)};
  for (const auto& [start, advice] : kNotText) {
    if (input.buffer_.starts_with(start)) return Fail(Code::kInvalid, fmt::format("{} {}", input.name_, advice));
  }
  if (input.buffer_.starts_with(kUtf8Mark)) input.next_ = kUtf8Mark.size();
  return input;
}

Result<> Input::Fill() {
  buffer_.erase(0, std::exchange(begin_, 0));
  const size_t kept = buffer_.size();
  buffer_.resize(kept + kReadBytes);
  const ssize_t count = read(file_.get(), buffer_.data() + kept, kReadBytes);
  if (count < 0) return posix::SystemFailure("can't read", name_);
  buffer_.resize(kept + count);
  if (count == 0) file_ = posix::Fd();
  return {};
}

Result<bool> Input::Next() {
  if (std::exchange(repeat_, false)) return true;
  begin_ = next_;
  ++number_;
  for (size_t length = 0;;) {
    const std::string_view rest = std::string_view(buffer_).substr(begin_);
    const auto is_ending = [](char byte) { return byte == '\n' || byte == '\r'; };
    length = std::find_if(rest.begin() + length, rest.end(), is_ending) - rest.begin();
    const std::string_view after = rest.substr(length);
    if (!file_ || (!after.empty() && after != "\r")) {
      end_ = begin_ + length;
      next_ = end_ + (after.starts_with("\r\n") ? 2 : after.substr(0, 1).size());
      return !rest.empty();
    }
    if (length > kMaxLineBytes) return Fail(Blame(number_, "it is longer than any row can be"));
    if (auto filled = Fill(); !filled) return Fail(filled.error());
  }
}

Error Input::Blame(uint64_t line, std::string_view cause) const {
  return {Code::kInvalid, fmt::format("{}, line {}: {}", name_, line, cause)};
}

}  // namespace tercet::transfer
