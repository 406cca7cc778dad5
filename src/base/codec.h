#pragma once

// The encoding of messages and small stored records. A struct is its fields in order, so changing a struct that is
// encoded changes a format: raise that format's version.
//
// Integers, enums and bools are varints; a double is 8 bytes; strings and vectors are a count and then the items; an
// optional is a flag and then the value.

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/strings.h"
#include "base/units.h"

namespace tercet {

inline void PutVarint(std::string& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

// Consumes a varint from the front of `in`.
[[nodiscard]] inline bool GetVarint(std::string_view& in, uint64_t& value) {
  value = 0;
  for (unsigned shift = 0; shift < 64 && !in.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(in.front());
    in.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return true;
  }
  return false;
}

// The bytes of a fixed-layout value, little-endian as on every supported machine.
template <class T>
std::string_view RawBytes(const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

template <class T>
T LoadRaw(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof(T));
  return value;
}

namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

// Large `Bytes` that are left out of an encoding, each with the offset at which it belongs.
using Gaps = std::vector<std::pair<size_t, Bytes>>;
inline constexpr size_t kLeastSharedBytes = 1024;

template <class T>
void Write(std::string& out, const T& value, Gaps* gaps = nullptr) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    PutVarint(out, static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, double> || std::is_same_v<T, Duration>) {
    out.append(RawBytes(value));
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view> ||
                       std::is_same_v<T, Bytes>) {
    PutVarint(out, value.size());
    if constexpr (std::is_same_v<T, Bytes>) {
      if (gaps != nullptr && value.size() >= kLeastSharedBytes) return void(gaps->emplace_back(out.size(), value));
    }
    out.append(std::string_view(value.data(), value.size()));
  } else if constexpr (kIs<T, std::vector> || std::is_same_v<T, Strings>) {
    PutVarint(out, value.size());
    for (const auto& item : value) Write(out, item, gaps);
  } else if constexpr (kIs<T, std::optional>) {
    Write(out, value.has_value());
    if (value) Write(out, *value, gaps);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { Write(out, field, gaps); });
  }
}

// Decoded `Bytes` fields share the source's buffer.
class Reader {
 public:
  explicit Reader(const Bytes& source) : source_(source), rest_(source.view()) {}

  bool finished() const { return ok_ && rest_.empty(); }

  template <class T>
  void Read(T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(Varint());
    } else if constexpr (std::is_same_v<T, double> || std::is_same_v<T, Duration>) {
      const std::string_view raw = Take(sizeof(T));
      if (ok_) value = LoadRaw<T>(raw.data());
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = Take(Varint());
    } else if constexpr (std::is_same_v<T, Bytes>) {
      value = source_.Share(Take(Varint()));
    } else if constexpr (kIs<T, std::vector>) {
      const uint64_t count = Varint();
      ok_ = ok_ && count <= rest_.size();
      value.reserve(std::min(count, kMostReserved));
      for (uint64_t i = 0; ok_ && i < count; ++i) Read(value.emplace_back());
    } else if constexpr (std::is_same_v<T, Strings>) {
      const uint64_t count = Varint();
      value.Reserve(std::min(count, kMostReserved), 0);
      for (uint64_t i = 0; ok_ && i < count; ++i) value.Add(Take(Varint()));
    } else if constexpr (kIs<T, std::optional>) {
      if (Varint() != 0) Read(value.emplace());
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { Read(field); });
    }
  }

 private:
  static constexpr uint64_t kMostReserved = 64;  // A count proves nothing until its items have been read.

  uint64_t Varint() {
    uint64_t value = 0;
    ok_ = ok_ && GetVarint(rest_, value);
    return ok_ ? value : 0;
  }

  std::string_view Take(uint64_t size) {
    ok_ = ok_ && size <= rest_.size();
    const std::string_view taken = rest_.substr(0, ok_ ? size : 0);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  const Bytes& source_;
  std::string_view rest_;
  bool ok_ = true;
};

}  // namespace codec

template <class T>
std::string Encode(const T& value) {
  std::string out;
  codec::Write(out, value);
  return out;
}

// The same encoding in pieces, which share the value's large `Bytes` rather than copy them.
template <class T>
std::vector<Bytes> EncodeSharing(const T& value) {
  std::string out;
  codec::Gaps gaps;
  codec::Write(out, value, &gaps);
  const Bytes rest(std::move(out));
  std::vector<Bytes> pieces;
  pieces.reserve(2 * gaps.size() + 1);
  size_t taken = 0;
  for (auto& [offset, bytes] : gaps) {
    pieces.push_back(rest.Slice(taken, offset - taken));
    pieces.push_back(std::move(bytes));
    taken = offset;
  }
  pieces.push_back(rest.Slice(taken));
  return pieces;
}

// Safe on any input. An enum may come out with a value that has no name.
template <class T>
Result<T> Decode(const Bytes& bytes) {
  T value{};
  codec::Reader reader(bytes);
  reader.Read(value);
  if (!reader.finished()) return Fail(Code::kCorrupt, "malformed message or record");
  return value;
}

}  // namespace tercet
