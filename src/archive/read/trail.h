#pragma once

#include <memory>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "archive/repository.h"

namespace tercet::archive {

// The sections that a route has taken, in about ten bytes each. It keeps only what it takes to read their records.
class Trail {
 public:
  // The trails of one walk share `objects`.
  explicit Trail(std::shared_ptr<std::vector<LogName>> objects) : objects_(std::move(objects)) {}

  size_t size() const { return size_; }

  // Requires: no trail of the walk has been given a later object.
  void Add(const Piece& piece) {
    if (objects_->empty() || objects_->back() != piece.object) objects_->push_back(piece.object);
    const Section& section = piece.section;
    for (const uint64_t number :
         {objects_->size() - std::exchange(objects_seen_, objects_->size()), piece.offset, section.bytes,
          section.end.index - std::exchange(end_, section.end.index), section.end.index - section.after})
      protozero::add_varint_to_buffer(&packed_, number);
    ++size_;
  }

  std::vector<Piece> Pieces(ShardId shard) const {
    std::vector<Piece> pieces(size_);
    const char* at = packed_.data();
    const auto next = [&] { return protozero::decode_varint(&at, packed_.data() + packed_.size()); };
    uint64_t objects_seen = 0;
    LogIndex end = 0;
    for (Piece& piece : pieces) {
      objects_seen += next();
      piece.object = objects_->at(objects_seen - 1);
      piece.offset = next();
      piece.section = {.shard = shard, .bytes = next()};
      piece.section.end.index = end += next();
      piece.section.after = end - next();
    }
    return pieces;
  }

 private:
  std::shared_ptr<std::vector<LogName>> objects_;
  std::string packed_;
  size_t size_ = 0;
  uint64_t objects_seen_ = 0;
  LogIndex end_ = 0;
};

}  // namespace tercet::archive
