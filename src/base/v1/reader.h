#pragma once

// The encoding of release 0.1.0, which is read and never written. A struct is its fields in order. Numbers are varints;
// strings and vectors are a count and then the items; an optional is a flag and then the value.

#include <boost/pfr/core.hpp>
#include <optional>
#include <protozero/varint.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace tercet::v1 {

class Reader {
 public:
  // Gives nothing unless `bytes` are exactly one T.
  template <class T>
  static std::optional<T> Decode(std::string_view bytes) {
    Reader reader(bytes);
    T value{};
    try {
      reader.Read(value);
    } catch (const protozero::exception&) {
      return std::nullopt;
    }
    return reader.at_ == reader.end_ ? std::optional(std::move(value)) : std::nullopt;
  }

 private:
  explicit Reader(std::string_view bytes) : at_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  uint64_t Varint() { return protozero::decode_varint(&at_, end_); }

  void Read(std::string& text) {
    const uint64_t size = Varint();
    if (size > static_cast<uint64_t>(end_ - at_)) throw protozero::end_of_buffer_exception();
    text.assign(at_, size);
    at_ += size;
  }
  template <class T>
  void Read(std::vector<T>& items) {
    for (uint64_t left = Varint(); left > 0; --left) Read(items.emplace_back());
  }
  template <class T>
  void Read(std::optional<T>& value) {
    if (Varint() != 0) Read(value.emplace());
  }
  template <class T>
  void Read(T& value) {
    if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(Varint());
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->Read(field); });
    }
  }

  const char* at_;
  const char* end_;
};

}  // namespace tercet::v1
