#pragma once

#include <initializer_list>
#include <optional>
#include <vector>

#include "base/slot.h"
#include "feed/id.h"
#include "resp/protocol/reply.h"
#include "store/batch.h"

namespace tercet::feed {

// Entries of a stream, encoded as they are added. RESP2 and RESP3 have them alike.
class Entries {
 public:
  explicit Entries(uint64_t mark) : mark_(mark) {}

  Result<> AddChange(const Id& id, const Entry& change);
  void AddGap(const Id& id, const Slots& slots);
  void AddResolved(const Id& id);

  size_t count() const { return count_; }
  size_t bytes() const { return bytes_; }
  void AppendTo(resp::Reply& reply) const;

 private:
  struct Field {
    std::string_view name;
    std::optional<std::string_view> value;  // Without one it is left out.
  };

  void Add(const Id& id, std::initializer_list<Field> fields);

  void MakeRoom(size_t bytes);

  uint64_t mark_;
  std::vector<Bytes> chunks_;  // So that no entry is copied as they grow. Of the last, `room_` is unused.
  std::span<char> room_;
  size_t bytes_ = 0;
  size_t count_ = 0;
};

}  // namespace tercet::feed
