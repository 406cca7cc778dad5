#pragma once

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <protozero/pbf_reader.hpp>

#include "base/protobuf_kinds.h"
#include "base/raw.h"

namespace tercet::codec {

// A field that an encoding lacks is zero or empty, whatever its struct would start it as.
template <class T>
void Clear(T& value) {
  if constexpr (Struct<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { Clear(field); });
  } else if constexpr (std::is_class_v<T> && !Varint<T> && !Optional<T>) {
    if (!value.empty()) value = T{};
  } else {
    value = T{};
  }
}

// Throws a protozero::exception at malformed input. Decoded `Bytes` fields share the source's buffer.
class Reader {
 public:
  explicit Reader(const Bytes& source) : source_(source) {}

  template <class T>
  void Message(std::string_view bytes, T& value) {
    if constexpr (Struct<T>) {
      Fields(Input(bytes), boost::pfr::structure_tie(value), std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    } else {
      Fields(Input(bytes), std::tie(value), std::make_index_sequence<1>());
    }
  }

 private:
  class Input {
   public:
    explicit Input(std::string_view bytes) : at_(bytes.data()), end_(bytes.data() + bytes.size()) {}

    bool empty() const { return at_ == end_; }
    std::string_view rest() const { return {at_, static_cast<size_t>(end_ - at_)}; }

    [[gnu::always_inline]] uint64_t Number() {
      if (at_ != end_ && static_cast<uint8_t>(*at_) < 0x80) return static_cast<uint8_t>(*at_++);
      const char* at = at_;  // So that this object can stay in registers.
      const uint64_t number = protozero::decode_varint(&at, end_);
      at_ = at;
      return number;
    }
    [[gnu::always_inline]] std::string_view Take(uint64_t size) {
      if (size > rest().size()) throw protozero::end_of_buffer_exception();
      return {std::exchange(at_, at_ + size), size};
    }
    // Consumes the next field's key if it is this one. A key takes one byte or two.
    [[gnu::always_inline]] bool TakeKey(uint32_t key) {
      if (key < 0x80) return at_ != end_ && *at_ == static_cast<char>(key) && (++at_, true);
      return end_ - at_ >= 2 && at_[0] == static_cast<char>(key | 0x80) && at_[1] == static_cast<char>(key >> 7) &&
             (at_ += 2, true);
    }

   private:
    const char* at_;
    const char* end_;
  };

  // Gives what follows the first field, which must be none of the `known` ones: else it has the wrong type.
  static std::string_view SkipUnknown(std::string_view bytes, size_t known) {
    protozero::pbf_reader in(bytes.data(), bytes.size());
    if (!in.next() || in.tag() <= known) throw protozero::invalid_tag_exception();
    in.skip();
    return bytes.substr(bytes.size() - in.length());
  }

  // Fields may come in any order. In their own, they take one round.
  template <class Tuple, size_t... kIndex>
  [[gnu::always_inline]] void Fields(Input in, [[maybe_unused]] const Tuple& fields, std::index_sequence<kIndex...>) {
    while (!in.empty()) {
      const size_t before = in.rest().size();
      (Field<kIndex + 1>(in, std::get<kIndex>(fields)), ...);
      if (in.rest().size() == before) in = Input(SkipUnknown(in.rest(), sizeof...(kIndex)));
    }
  }

  template <uint32_t kNumber, class T>
  [[gnu::always_inline]] void Field(Input& in, T& value) {
    constexpr uint32_t kKey = KeyOf<T>(kNumber);
    if (!in.TakeKey(kKey)) return;
    if constexpr (Packed<T>) {
      Input items(in.Take(in.Number()));
      value.reserve(value.size() +
                    std::ranges::count_if(items.rest(), [](char byte) { return static_cast<uint8_t>(byte) < 0x80; }));
      while (!items.empty()) value.push_back(static_cast<typename T::value_type>(items.Number()));
    } else if constexpr (std::is_same_v<T, Strings>) {
      do value.Add(in.Take(in.Number()));
      while (in.TakeKey(kKey));
    } else if constexpr (Repeated<T>) {
      if (WireOf<typename T::value_type>() == Wire::length_delimited && value.empty())
        value.reserve(CountItems(in, kKey));
      do Fresh(in, value.emplace_back());
      while (in.TakeKey(kKey));
    } else if constexpr (Optional<T>) {
      Fresh(in, value.emplace(typename T::value_type{}));
    } else {
      One(in, value);
    }
  }

  static size_t CountItems(Input in, uint32_t key) {
    size_t count = 0;
    do in.Take(in.Number());
    while (++count, in.TakeKey(key));
    return count;
  }

  template <class T>
  [[gnu::always_inline]] void Fresh(Input& in, T& value) {
    Clear(value);
    One(in, value);
  }

  template <class T>
  [[gnu::always_inline]] void One(Input& in, T& value) {
    if constexpr (Varint<T>) {
      value = static_cast<T>(in.Number());
    } else if constexpr (std::is_floating_point_v<T>) {
      value = static_cast<T>(LoadRaw<double>(in.Take(sizeof(double)).data()));
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = in.Take(in.Number());
    } else if constexpr (std::is_same_v<T, Bytes>) {
      value = source_.Share(in.Take(in.Number()));
    } else {
      static_assert(!Text<T>, "a decoded view would outlive its bytes");
      Message(in.Take(in.Number()), value);
    }
  }

  const Bytes& source_;
};

}  // namespace tercet::codec
