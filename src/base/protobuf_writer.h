#pragma once

#include <boost/pfr/core.hpp>
#include <cstring>
#include <limits>
#include <protozero/basic_pbf_writer.hpp>
#include <utility>

#include "base/check.h"
#include "base/protobuf_kinds.h"

namespace tercet::codec {

// Large `Bytes` that are left out of an encoding, each with the offset at which it belongs.
using Gaps = std::vector<std::pair<size_t, Bytes>>;
inline constexpr size_t kLeastSharedBytes = 1024;

// A value is written twice: to a Measure, and then to a Fill with exactly that much room.
struct Measure {
  size_t size = 0;
  size_t shared = 0;  // The part of `size` that Share was given.

  void Put(const char*, size_t count) { size += count; }
  void Share(const Bytes& bytes) {
    size += bytes.size();
    shared += bytes.size();
  }
};

struct Fill {
  char* start;
  Gaps* gaps = nullptr;
  size_t size = 0;

  void Put(const char* from, size_t count) {
    if (count > 0) std::memcpy(start + size, from, count);
    size += count;
  }
  void Share(const Bytes& bytes) {
    if (gaps == nullptr) return Put(bytes.data(), bytes.size());
    gaps->emplace_back(size, bytes);
  }
};

// Every length is known before its content is written, so protozero never has to go back.
template <class Sink>
struct ForwardOnly {
  static size_t size(const Sink* sink) { return sink->size; }
  static void append(Sink* sink, const char* from, size_t count) { sink->Put(from, count); }
  static void push_back(Sink* sink, char byte) { sink->Put(&byte, 1); }
  static void reserve_additional(Sink*, size_t) {}
  static void append_zeros(Sink*, size_t) { __builtin_unreachable(); }
  static void resize(Sink*, size_t) { __builtin_unreachable(); }
  static void erase_range(Sink*, size_t, size_t) { __builtin_unreachable(); }
  static char* at_pos(Sink*, size_t) { __builtin_unreachable(); }
};

}  // namespace tercet::codec

template <>
struct protozero::buffer_customization<tercet::codec::Measure> : tercet::codec::ForwardOnly<tercet::codec::Measure> {};
template <>
struct protozero::buffer_customization<tercet::codec::Fill> : tercet::codec::ForwardOnly<tercet::codec::Fill> {};

namespace tercet::codec {

template <Varint T>
uint64_t AsNumber(T value) {
  if constexpr (std::is_same_v<T, Duration>) {
    return static_cast<uint64_t>(value.count());
  } else {
    return static_cast<uint64_t>(value);
  }
}

template <class Sink>
void WriteLength(Sink& sink, uint32_t number, size_t size) {
  TERCET_CHECK(size <= std::numeric_limits<protozero::pbf_length_type>::max());
  protozero::basic_pbf_writer<Sink> writer(sink);
  if (size == 0) return writer.add_bytes(number, "", 0);
  const protozero::basic_pbf_writer<Sink> opens_the_field(writer, number, size);
}

// A field with a length, whose content `write` gives to a sink.
template <class Sink, class Write>
void WriteNested(Sink& sink, uint32_t number, bool even_if_empty, const Write& write) {
  Measure content;
  write(content);
  if (content.size == 0 && !even_if_empty) return;
  WriteLength(sink, number, content.size);
  if constexpr (std::is_same_v<Sink, Measure>) {
    sink.size += content.size;
    sink.shared += content.shared;
  } else {
    write(sink);
  }
}

template <class Sink, class T>
void WriteMessage(Sink& sink, const T& value);

template <class Sink, class T>
void WriteOne(Sink& sink, uint32_t number, const T& value, bool even_if_empty) {
  if constexpr (Varint<T>) {
    if (even_if_empty || value != T{}) protozero::basic_pbf_writer<Sink>(sink).add_uint64(number, AsNumber(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    if (even_if_empty || value != 0) protozero::basic_pbf_writer<Sink>(sink).add_double(number, value);
  } else if constexpr (Text<T>) {
    if (value.empty() && !even_if_empty) return;
    WriteLength(sink, number, value.size());
    if constexpr (std::is_same_v<T, Bytes>) {
      if (value.size() >= kLeastSharedBytes) return sink.Share(value);
    }
    sink.Put(value.data(), value.size());
  } else {
    WriteNested(sink, number, even_if_empty, [&](auto& inner) { WriteMessage(inner, value); });
  }
}

template <class Sink, class T>
void WriteField(Sink& sink, uint32_t number, const T& value) {
  if constexpr (Packed<T>) {
    WriteNested(sink, number, false, [&](auto& inner) {
      for (const auto item : value) protozero::add_varint_to_buffer(&inner, AsNumber(item));
    });
  } else if constexpr (Repeated<T>) {
    for (const auto& item : value) WriteOne(sink, number, item, true);
  } else if constexpr (Optional<T>) {
    if (value) WriteOne(sink, number, *value, true);
  } else {
    WriteOne(sink, number, value, false);
  }
}

template <class Sink, class T>
void WriteMessage(Sink& sink, const T& value) {
  if constexpr (Struct<T>) {
    uint32_t number = 0;
    boost::pfr::for_each_field(value, [&](const auto& field) { WriteField(sink, ++number, field); });
  } else {
    static_assert(Varint<T> || std::is_floating_point_v<T> || Text<T> || Repeated<T> || Optional<T>);
    WriteField(sink, 1, value);
  }
}

}  // namespace tercet::codec
