#pragma once

// A round trip for each encoded type. One compiler takes five minutes over all their codecs, so they come in parts.

#include "base/check.h"
#include "base/codec.h"
#include "support/encoded_types.h"

namespace tercet::fuzz {

struct MessageType {
  bool (*run)(const Bytes& bytes);
  std::string sample;
};

// Gives every vector and optional one item, so that a sample reaches all the fields.
template <class T>
void Fill(T& value) {
  if constexpr (codec::kIs<T, std::vector>) {
    Fill(value.emplace_back());
  } else if constexpr (codec::kIs<T, std::optional>) {
    Fill(value.emplace(typename T::value_type{}));
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { Fill(field); });
  }
}

template <class T>
bool SurvivesRoundTrip(const Bytes& bytes) {
  const auto value = Decode<T>(bytes);
  if (!value) return false;
  const Bytes encoded(Encode(*value));
  TERCET_CHECK(Decode<T>(encoded).map(Encode<T>) == encoded.view());
  return true;
}

template <class T>
void AddType(std::vector<MessageType>& types) {
  T sample{};
  Fill(sample);
  types.push_back({SurvivesRoundTrip<T>, Encode(sample)});
  if constexpr (Request<T>) AddType<typename T::Reply>(types);
}

inline constexpr size_t kMessageParts = 6;  // As in CMakeLists.txt.

template <size_t kPart>
void AddPart(std::vector<MessageType>& types) {
  constexpr size_t kAll = std::tuple_size_v<EncodedTypes>;
  constexpr size_t kFirst = kAll * kPart / kMessageParts;
  [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
    (AddType<std::tuple_element_t<kFirst + kIndex, EncodedTypes>>(types), ...);
  }(std::make_index_sequence<kAll*(kPart + 1) / kMessageParts - kFirst>());
}

extern template void AddPart<0>(std::vector<MessageType>&);
extern template void AddPart<1>(std::vector<MessageType>&);
extern template void AddPart<2>(std::vector<MessageType>&);
extern template void AddPart<3>(std::vector<MessageType>&);
extern template void AddPart<4>(std::vector<MessageType>&);
extern template void AddPart<5>(std::vector<MessageType>&);

}  // namespace tercet::fuzz
