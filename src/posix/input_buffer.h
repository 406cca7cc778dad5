#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"

namespace tercet::posix {

// Uninitialised memory that is filled from the front and lent out as Bytes.
class Block {
 public:
  Block() = default;
  explicit Block(size_t capacity);

  std::span<char> room() const { return {memory_.get() + used_, capacity_ - used_}; }
  size_t used() const { return used_; }
  void Fill(size_t bytes) { used_ += bytes; }
  // The last `bytes` that were filled.
  Bytes Tail(size_t bytes) const { return {memory_, {memory_.get() + used_ - bytes, bytes}}; }
  // Starts again from the front, if no Bytes refer to it.
  void Recycle();

 private:
  std::shared_ptr<char[]> memory_;  // NOLINT(modernize-avoid-c-arrays)
  size_t capacity_ = 0;
  size_t used_ = 0;
};

// One stream's unconsumed input.
//
// Streams read into one block that the whole loop shares, so an idle stream holds no memory. Short input is copied
// out of it, so that a handler which keeps a small message doesn't keep the block. So is that of a short `most`. A long
// message gets a block of its own.
class InputBuffer {
 public:
  explicit InputBuffer(Block& shared) : shared_(shared) {}

  // Where to read to: no more than `most`, unless more is expected. Call Received before any other stream's Room.
  std::span<char> Room(size_t most = SIZE_MAX);
  void Received(size_t bytes);

  const Bytes& unconsumed() const { return unconsumed_; }
  void Consume(size_t bytes);
  // Starts with what an earlier reader of the socket left.
  void Inherit(Bytes input) { unconsumed_ = std::move(input); }
  void Expect(size_t bytes) { expected_ = bytes; }
  void ExpectCopies(size_t count) { copies_ = count; }
  // If the next read may complete a very long message: the memory that its handler will copy it to, all in one turn.
  // Zero otherwise, and also if about as much has been asked for on behalf of this message.
  size_t TakeMemoryWanted();

 private:
  Block& shared_;
  Block own_;  // If it is in use, it ends with `unconsumed_`.
  Bytes unconsumed_;
  size_t expected_ = 0;
  size_t copies_ = 3;
  bool tight_ = false;       // The reader is short of memory, and its input may wait for long.
  size_t provided_for_ = 0;  // The length up to which this message asks for no more memory.
};

}  // namespace tercet::posix
