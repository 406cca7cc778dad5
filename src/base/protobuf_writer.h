#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <limits>
#include <protozero/varint.hpp>
#include <utility>

#include "base/check.h"
#include "base/protobuf_kinds.h"
#include "base/raw.h"

namespace tercet::codec {

// Large `Bytes` that are left out of an encoding, each with the offset at which it belongs.
using Gaps = std::vector<std::pair<size_t, Bytes>>;
inline constexpr size_t kLeastSharedBytes = 1024;

// A value is written twice: to a Measure, and then to a Fill with exactly that much room. Each call takes the place to
// write at and gives the next, which keeps that in a register.
struct Measure {
  using Place = size_t;

  boost::container::small_vector<uint32_t, 64> lengths;  // Of the nested fields, in the order of their starts.
  size_t shared = 0;                                     // What Share was given.

  static Place Number(Place at, uint64_t number) { return at + (std::bit_width(number | 1) * 9 + 64) / 64; }
  static Place Put(Place at, std::string_view bytes) { return at + bytes.size(); }
  Place Share(Place at, const Bytes& bytes) {
    shared += bytes.size();
    return at + bytes.size();
  }

  template <class Write>
  Place Nest(Place at, uint32_t key, bool even_if_empty, const Write& write) {
    const size_t index = lengths.size();
    lengths.push_back(0);
    const size_t length = write(0);
    TERCET_CHECK(length <= std::numeric_limits<protozero::pbf_length_type>::max());
    lengths[index] = static_cast<uint32_t>(length);
    if (length == 0) lengths.resize(index + 1);
    return length == 0 && !even_if_empty ? at : Number(Number(at, key), length) + length;
  }
};

struct Fill {
  using Place = char*;

  const char* start;
  const uint32_t* next_length;
  Gaps* gaps;

  static Place Number(Place at, uint64_t number) { return at + protozero::add_varint_to_buffer(at, number); }
  static Place Put(Place at, std::string_view bytes) { return at + bytes.copy(at, bytes.size()); }
  Place Share(Place at, const Bytes& bytes) const {
    if (gaps == nullptr) return Put(at, bytes.view());
    gaps->emplace_back(at - start, bytes);
    return at;
  }

  template <class Write>
  Place Nest(Place at, uint32_t key, bool even_if_empty, const Write& write) {
    const uint32_t length = *next_length++;
    if (length > 0 || even_if_empty) at = Number(Number(at, key), length);
    return length > 0 ? write(at) : at;
  }
};

template <Varint T>
uint64_t AsNumber(T value) {
  if constexpr (std::is_same_v<T, Duration>) {
    return static_cast<uint64_t>(value.count());
  } else {
    return static_cast<uint64_t>(value);
  }
}

template <class Sink>
class Writer {
 public:
  using Place = typename Sink::Place;

  explicit Writer(Sink& sink) : sink_(sink) {}

  template <class T>
  Place Message(Place at, const T& value) {
    if constexpr (Struct<T>) {
      return Fields(at, boost::pfr::structure_tie(value), std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    } else {
      static_assert(Varint<T> || std::is_floating_point_v<T> || Text<T> || Repeated<T> || Optional<T>);
      return Field<1>(at, value);
    }
  }

 private:
  template <class Tuple, size_t... kIndex>
  Place Fields(Place at, [[maybe_unused]] const Tuple& fields, std::index_sequence<kIndex...>) {
    ((at = Field<kIndex + 1>(at, std::get<kIndex>(fields))), ...);
    return at;
  }

  template <uint32_t kNumber, class T>
  [[gnu::always_inline]] Place Field(Place at, const T& value) {
    if constexpr (Packed<T>) {
      return sink_.Nest(at, KeyOf<T>(kNumber), false, [&](Place inner) {
        for (const auto item : value) inner = Sink::Number(inner, AsNumber(item));
        return inner;
      });
    } else if constexpr (Repeated<T>) {
      for (const auto& item : value) at = One<kNumber>(at, item, true);
      return at;
    } else if constexpr (Optional<T>) {
      return value ? One<kNumber>(at, *value, true) : at;
    } else {
      return One<kNumber>(at, value, false);
    }
  }

  template <uint32_t kNumber, class T>
  [[gnu::always_inline]] Place One(Place at, const T& value, bool even_if_empty) {
    constexpr uint32_t kKey = protozero::tag_and_type(kNumber, WireOf<T>());
    if constexpr (Varint<T>) {
      if (value == T{} && !even_if_empty) return at;
      return Sink::Number(Sink::Number(at, kKey), AsNumber(value));
    } else if constexpr (std::is_floating_point_v<T>) {
      if (value == 0 && !even_if_empty) return at;
      return Sink::Put(Sink::Number(at, kKey), RawBytes<double>(value));
    } else if constexpr (Text<T>) {
      if (value.empty() && !even_if_empty) return at;
      TERCET_CHECK(value.size() <= std::numeric_limits<protozero::pbf_length_type>::max());
      at = Sink::Number(Sink::Number(at, kKey), value.size());
      if constexpr (std::is_same_v<T, Bytes>) {
        if (value.size() >= kLeastSharedBytes) return sink_.Share(at, value);
      }
      return Sink::Put(at, {value.data(), value.size()});
    } else {
      return sink_.Nest(at, kKey, even_if_empty, [&](Place inner) { return Message(inner, value); });
    }
  }

  Sink& sink_;
};

}  // namespace tercet::codec
