#pragma once

// How the types of a struct's fields map to protobuf's.

#include <optional>
#include <protozero/types.hpp>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/bytes.h"
#include "base/strings.h"
#include "base/units.h"

namespace tercet::codec {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
concept Varint = std::is_integral_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration>;
template <class T>
concept Text = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view> || std::is_same_v<T, Bytes>;
template <class T>
concept Repeated = kIs<T, std::vector> || std::is_same_v<T, Strings>;
template <class T>
concept Packed = kIs<T, std::vector> && Varint<typename T::value_type>;
template <class T>
concept Optional = kIs<T, std::optional>;
// Anything else, where a message is needed, is the only field of one: a list in a list, or a number by itself.
template <class T>
concept Struct = std::is_aggregate_v<T>;

using Wire = protozero::pbf_wire_type;

// Of a field, or of each of its items.
template <class T>
constexpr Wire WireOf() {
  if constexpr (Varint<T>) return Wire::varint;
  if constexpr (std::is_floating_point_v<T>) return Wire::fixed64;
  return Wire::length_delimited;
}

// What starts a field of this number and type.
template <class T>
constexpr uint32_t KeyOf(uint32_t number) {
  if constexpr (Optional<T> || (kIs<T, std::vector> && !Packed<T>)) {
    return protozero::tag_and_type(number, WireOf<typename T::value_type>());
  } else {
    return protozero::tag_and_type(number, WireOf<T>());
  }
}

}  // namespace tercet::codec
