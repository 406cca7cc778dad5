#pragma once

#include <boost/pfr/core.hpp>
#include <protozero/pbf_reader.hpp>

#include "base/protobuf_kinds.h"

namespace tercet::codec {

// A field that an encoding lacks is zero or empty, whatever its struct would start it as.
template <class T>
void Clear(T& value) {
  if constexpr (Struct<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { Clear(field); });
  } else {
    value = T{};
  }
}

// Throws a protozero::exception at malformed input. Decoded `Bytes` fields share the source's buffer.
class Reader {
 public:
  explicit Reader(const Bytes& source) : source_(source) {}

  template <class T>
  void ReadMessage(std::string_view bytes, T& value) {
    protozero::pbf_reader in(bytes.data(), bytes.size());
    while (in.next()) {
      if constexpr (Struct<T>) {
        ReadNumbered(in, boost::pfr::structure_tie(value), std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
      } else {
        ReadNumbered(in, std::tie(value), std::make_index_sequence<1>());
      }
    }
  }

 private:
  using Wire = protozero::pbf_wire_type;

  static protozero::pbf_reader& Expect(protozero::pbf_reader& in, Wire wire) {
    if (in.wire_type() != wire) throw protozero::unknown_pbf_wire_type_exception();
    return in;
  }

  static std::string_view Content(protozero::pbf_reader& in) {
    const protozero::data_view view = Expect(in, Wire::length_delimited).get_view();
    return {view.data(), view.size()};
  }

  // How many items there are of the repeated field whose first item is at hand.
  static size_t CountItems(protozero::pbf_reader in) {
    size_t count = 1;
    const uint32_t number = in.tag();
    for (in.skip(); in.next() && in.tag() == number; in.skip()) ++count;
    return count;
  }

  template <class Fields, size_t... kIndex>
  void ReadNumbered(protozero::pbf_reader& in, [[maybe_unused]] const Fields& fields, std::index_sequence<kIndex...>) {
    [[maybe_unused]] const uint32_t number = in.tag();
    const bool known = ((number == kIndex + 1 && (ReadField(in, std::get<kIndex>(fields)), true)) || ...);
    if (!known) in.skip();
  }

  template <class T>
  void ReadField(protozero::pbf_reader& in, T& value) {
    if constexpr (Packed<T>) {
      const auto items = Expect(in, Wire::length_delimited).get_packed_uint64();
      if (value.empty()) value.reserve(items.size());
      for (const uint64_t item : items) value.push_back(static_cast<typename T::value_type>(item));
    } else if constexpr (std::is_same_v<T, Strings>) {
      value.Add(Content(in));
    } else if constexpr (Repeated<T>) {
      if (value.empty()) value.reserve(CountItems(in));
      ReadFresh(in, value.emplace_back());
    } else if constexpr (Optional<T>) {
      ReadFresh(in, value.emplace(typename T::value_type{}));
    } else {
      ReadOne(in, value);
    }
  }

  template <class T>
  void ReadFresh(protozero::pbf_reader& in, T& value) {
    Clear(value);
    ReadOne(in, value);
  }

  template <class T>
  void ReadOne(protozero::pbf_reader& in, T& value) {
    if constexpr (Varint<T>) {
      value = static_cast<T>(Expect(in, Wire::varint).get_uint64());
    } else if constexpr (std::is_floating_point_v<T>) {
      value = static_cast<T>(Expect(in, Wire::fixed64).get_double());
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = Content(in);
    } else if constexpr (std::is_same_v<T, Bytes>) {
      value = source_.Share(Content(in));
    } else {
      static_assert(!Text<T>, "a decoded view would outlive its bytes");
      ReadMessage(Content(in), value);
    }
  }

  const Bytes& source_;
};

}  // namespace tercet::codec
