#pragma once

#include <string>

#include "posix/fd.h"
#include "tools/transfer/row.h"

namespace tercet::transfer {

// The lines of a text file of any size. A line ends with LF, CRLF or CR.
class Input {
 public:
  // "-" is the standard input.
  static Result<Input> Open(const std::string& path);

  // Goes to the next line. Returns false at the end.
  Result<bool> Next();
  // Makes the next call of Next give this line again.
  void Repeat() { repeat_ = true; }
  std::string_view line() const { return std::string_view(buffer_).substr(begin_, end_ - begin_); }
  std::string_view ending() const { return std::string_view(buffer_).substr(end_, next_ - end_); }
  uint64_t number() const { return number_; }
  // Rows that lie wholly before this line are not judged.
  void PassOverLinesBefore(uint64_t line) { first_judged_ = line; }
  bool passed_over() const { return number_ < first_judged_; }
  // Null unless it is a regular file. It has the whole path, and a number that tells it from others of that name.
  struct Identity {
    std::string path;
    uint64_t fingerprint = 0;
  };
  const std::optional<Identity>& identity() const { return identity_; }
  bool empty_export() const { return empty_export_; }

  // "FILE, line N: cause".
  Error Blame(uint64_t line, std::string_view cause) const;

 private:
  Input(std::string name, posix::Fd file) : name_(std::move(name)), file_(std::move(file)) {}
  Result<> Fill();

  std::string name_;
  posix::Fd file_;
  std::string buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t next_ = 0;
  uint64_t number_ = 0;
  uint64_t first_judged_ = 0;
  std::optional<Identity> identity_;
  bool repeat_ = false;
  bool empty_export_ = false;
};

// Gets each sound row of a file, even if it is passed over, with the number of the line at which it begins.
using LineSink = std::function<Result<>(const Row&, uint64_t line)>;

}  // namespace tercet::transfer
