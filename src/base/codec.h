#pragma once

// The encoding of messages and small stored records: protobuf's wire format, with a plain struct as the schema.
//
// A field's number is its position, from 1. A reader skips the fields that it does not know, and takes those that are
// missing as zero or empty. So a struct may gain a field at its end, and no field may be removed, moved or given
// another type. docs/formats.md has the rules.

#include "base/protobuf_reader.h"
#include "base/protobuf_writer.h"
#include "base/raw.h"
#include "base/result.h"
#include "base/v1/reader.h"

namespace tercet {
namespace codec {

// A struct that release 0.1.0 stored. Its bytes last, and travel between nodes and inside other records, so they say
// themselves which encoding they have: today's begins with a padded zero, which that release's never does.
template <class T>
concept HasAncestor = requires { typename T::V1; };
inline constexpr std::string_view kMark{"\x80\x00", 2};

template <class T>
std::string Write(const T& value, Gaps* gaps) {
  const std::string_view mark = HasAncestor<T> ? kMark : std::string_view();
  Measure measure;
  const size_t size = Writer(measure).Message(mark.size(), value);
  std::string out(size - (gaps == nullptr ? 0 : measure.shared), '\0');
  Fill fill{out.data(), measure.lengths.data(), gaps};
  Writer(fill).Message(Fill::Put(out.data(), mark), value);
  return out;
}

inline auto Malformed() { return Fail(Code::kCorrupt, "malformed message or record"); }

template <class T>
Result<T> Read(const Bytes& bytes, size_t offset) {
  T value{};
  Clear(value);
  try {
    Reader(bytes).Message(bytes.view().substr(offset), value);
  } catch (const protozero::exception&) {
    return Malformed();
  }
  return value;
}

}  // namespace codec

template <class T>
std::string Encode(const T& value) {
  return codec::Write(value, nullptr);
}

// The same encoding in pieces, which share the value's large `Bytes` rather than copy them.
template <class T>
std::vector<Bytes> EncodeSharing(const T& value) {
  codec::Gaps gaps;
  const Bytes rest(codec::Write(value, &gaps));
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

// Safe on any input. An enum may come out with a value that has no name. Bytes that were cut between two fields decode,
// so whatever carries them must have a length or a checksum.
template <class T>
Result<T> Decode(const Bytes& bytes) {
  if constexpr (codec::HasAncestor<T>) {
    if (bytes.view().starts_with(codec::kMark)) return codec::Read<T>(bytes, codec::kMark.size());
    const auto ancestor = v1::Reader::Decode<typename T::V1>(bytes.view());
    if (!ancestor) return codec::Malformed();
    return codec::Read<T>(Bytes(Encode(*ancestor)), 0);
  } else {
    return codec::Read<T>(bytes, 0);
  }
}

}  // namespace tercet
