#include "base/compression.h"

#include <gtest/gtest.h>

#include <random>
#include <string>
#include <vector>

#include "base/skim.h"

namespace tercet::compression_test {
namespace {

std::string Noise(std::mt19937& random, size_t bytes, unsigned letters = 256) {
  std::string noise(bytes, '\0');
  for (char& letter : noise) letter = static_cast<char>(random() % letters);
  return noise;
}

// Noise and repeats, of lengths on either side of each limit of LZ4's encoding. Repeats may overlap their source.
std::string Patchwork(std::mt19937& random, size_t bytes) {
  const unsigned letters = random() % 2 == 0 ? 256 : 1 + random() % 4;
  const size_t longest = size_t{4} << random() % 10;
  std::string text;
  while (text.size() < bytes) {
    text += Noise(random, 1 + random() % longest, letters);
    const size_t distance = 1 + random() % std::min(text.size(), size_t{1} << random() % 17);
    for (size_t left = random() % longest; left > 0; --left) text += text[text.size() - distance];
  }
  text.resize(bytes);
  return text;
}

// Each buffer has exactly its size, so that a sanitizer sees any byte beyond.
template <class Encode>
size_t CheckedSize(std::string_view text, const Encode& encode) {
  const std::vector<char> raw(text.begin(), text.end());
  std::vector<char> out(CompressionRoom(raw.size()));
  const size_t used = encode(std::string_view(raw.data(), raw.size()), out.data());
  if (used == 0) return raw.size();
  std::vector<char> back(raw.size());
  EXPECT_LE(used, out.size());
  EXPECT_TRUE(Expand({out.data(), used}, back) && back == raw) << raw.size();
  return used;
}

TEST(Skim, TheLibraryExpandsWhatItMakesOfAnyBytes) {
  std::mt19937 random(1);
  for (size_t round = 0; round < 30'000; ++round) CheckedSize(Patchwork(random, 1 + round % 1200), Skim);
  for (size_t less = 0; less < 100; ++less) CheckedSize(Patchwork(random, kMostSkimmedBytes - less), Skim);
  EXPECT_LT(CheckedSize(std::string(kMostSkimmedBytes, 'a'), Skim), 300);
  CheckedSize(Noise(random, kMostSkimmedBytes), Skim);
}

TEST(Compressor, SkimsOnlyWhileThatLosesNextToNothing) {
  std::mt19937 random(1);
  std::vector<std::string> words;
  while (words.size() < 20) words.push_back(Noise(random, 8));
  const auto long_repeats = [&] {
    const std::string piece = Noise(random, 100);
    return "a common key" + piece + piece;
  };
  const auto short_repeats = [&] {
    return Noise(random, 20) + words[random() % 20] + words[random() % 20] + words[random() % 20];
  };

  Compressor compressor;
  // Returns how many of the last inputs were skimmed, and their bytes against the library's.
  const auto feed = [&](const auto& piece) {
    std::pair<int, double> outcome;
    for (int input = -2000; input < 1000; ++input) {
      std::string text;
      while (text.size() < 4000) text += piece();
      const size_t used =
          CheckedSize(text, [&](std::string_view raw, char* out) { return compressor.Compress(raw, out); });
      if (input < 0) continue;
      outcome.first += used == CheckedSize(text, Skim) ? 1 : 0;
      outcome.second += static_cast<double>(used) / static_cast<double>(CheckedSize(text, Compress)) / 1000;
    }
    return outcome;
  };
  for (int round = 0; round < 2; ++round) {
    const auto [skimmed, bytes] = feed(long_repeats);
    EXPECT_GT(skimmed, 950);
    EXPECT_LT(bytes, 1.04);
    EXPECT_LT(feed(short_repeats).second, 1.01);
  }
}

TEST(Compressor, TakesInputsThatAreTooLongToSkim) {
  std::mt19937 random(1);
  Compressor compressor;
  for (size_t input = 0; input < 200; ++input) {
    const std::string piece = Noise(random, 64);
    std::string text = piece;
    text.append(input % 2 == 0 ? kMostSkimmedBytes : 1000, 'z').append(piece).append(Noise(random, 200));
    CheckedSize(text, [&](std::string_view raw, char* out) { return compressor.Compress(raw, out); });
  }
}

}  // namespace
}  // namespace tercet::compression_test
