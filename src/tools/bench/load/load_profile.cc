#include "tools/bench/load/load_profile.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tercet::bench {
namespace {

constexpr uint32_t kRowsAnHour = 4;
constexpr uint32_t kRowsADay = 24 * kRowsAnHour;
constexpr uint32_t kDaysAMonth = 28;
constexpr uint32_t kYear = 2026;

struct Reading {
  uint32_t row = 0;  // Counted from the start of a year.
  uint32_t status = 0;
  std::array<uint32_t, 3> registers{};  // Energy taken, energy given, and reactive energy.
  uint32_t decivolts = 0;

  uint32_t month() const { return 1 + row / kRowsADay / kDaysAMonth % 12; }
  uint32_t day() const { return 1 + row / kRowsADay % kDaysAMonth; }
  uint32_t hour() const { return row % kRowsADay / kRowsAnHour; }
  uint32_t minute() const { return row % kRowsAnHour * 15; }

  void Advance(uint64_t bits) {
    ++row;
    status = bits % 256 == 0 ? 8 : 0;
    registers[0] += 20 + (bits >> 8) % (hour() < 6 ? 32 : 256);
    registers[1] += hour() >= 10 && hour() < 16 ? (bits >> 16) % 128 : 0;
    registers[2] += (bits >> 24) % 16;
    decivolts = 2284 + (bits >> 32) % 32;
  }
};

// Big-endian fields that each follow a byte for their type.
char* PutBinaryRow(char* out, const Reading& reading) {
  const auto put = [&out](uint32_t number, int bytes) {
    while (bytes-- > 0) *out++ = static_cast<char>(number >> (8 * bytes));
  };
  put(0x0206090c, 4);
  put(kYear, 2);
  for (const uint32_t field : {reading.month(), reading.day(), 0xffU, reading.hour(), reading.minute()}) put(field, 1);
  put(0, 2);
  put(0x800000, 3);
  put(0x1100 | reading.status, 2);
  for (const uint32_t energy : reading.registers) {
    put(0x06, 1);
    put(energy, 4);
  }
  put(0x120000 | reading.decivolts, 3);
  return out;
}

char* PutJsonRow(char* out, const Reading& reading) {
  return fmt::format_to(
      out,
      FMT_COMPILE(
          R"({{"time":"{}-{:02}-{:02}T{:02}:{:02}:00Z","status":{},"import":{},"export":{},"reactive":{},"dv":{}}},)"),
      kYear, reading.month(), reading.day(), reading.hour(), reading.minute(), reading.status, reading.registers[0],
      reading.registers[1], reading.registers[2], reading.decivolts);
}

}  // namespace

void FillWithLoadProfile(BlockForm form, Random& random, std::span<char> out) {
  Reading reading{.row = random.Below(12 * kDaysAMonth * kRowsADay)};
  for (uint32_t& energy : reading.registers) energy = random.Below(50'000'000);
  std::array<char, 192> row{};
  while (!out.empty()) {
    reading.Advance(random.Next());
    const char* end = form == BlockForm::kJson ? PutJsonRow(row.data(), reading) : PutBinaryRow(row.data(), reading);
    const size_t bytes = std::min<size_t>(end - row.data(), out.size());
    std::copy_n(row.data(), bytes, out.data());
    out = out.subspan(bytes);
  }
}

}  // namespace tercet::bench
