#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "store/key.h"

namespace tercet {

// Each key of several sorted sources once, from the first source that has it. It checks the order of every source.
//
// A Source has valid(), key(), Next() and Damage(what). They meet in a tree of losers, which takes one comparison a
// level for each entry; most compare only two cached words.
template <class Source>
class MergedCursor {
 public:
  // Each source is at its first entry, and must outlive this.
  MergedCursor(std::vector<Source*> sources, bool descending)
      : sources_(std::move(sources)), descending_(descending), heads_(sources_.size()), losers_(sources_.size()) {
    if (sources_.empty()) return;
    for (uint32_t i = 0; i < sources_.size(); ++i) heads_[i] = HeadOf(*sources_[i]);
    winner_ = Build(1);
    valid_ = source().valid();
  }

  bool valid() const { return valid_; }
  Source& source() const { return *sources_[winner_]; }

  Result<> Next() {
    last_key_.Assign(0, source().key());
    const Head last_head = heads_[winner_];
    for (;;) {
      const uint32_t moved = winner_;
      if (auto next = source().Next(); !next) return next;
      Replay();
      valid_ = source().valid();
      if (!valid_ || heads_[winner_] > last_head) return {};
      const int order = Order(source().key(), last_key_.view());
      if (order > 0) return {};
      // The others stood at or past the last key, so only the source that moved can be out of order.
      if (order < 0 || winner_ == moved) return source().Damage("its keys are out of order");
    }
  }

 private:
  // The first 16 bytes of a key, as a number that sorts as the keys come.
  using Head = __uint128_t;

  Head HeadOf(const Source& source) const {
    if (!source.valid()) return ~Head{0};
    const std::string_view key = source.key();
    std::array<uint64_t, 2> words{};
    if (key.size() >= sizeof(words)) {
      std::memcpy(words.data(), key.data(), sizeof(words));
    } else if (key.size() > sizeof(uint64_t)) {
      words = {LoadRaw<uint64_t>(key.data()),
               LoadRaw<uint64_t>(key.data() + key.size() - sizeof(uint64_t)) >> 8 * (sizeof(words) - key.size())};
    } else {
      CopyShort(reinterpret_cast<char*>(words.data()), key);
    }
    const Head head = Head{__builtin_bswap64(words[0])} << 64 | __builtin_bswap64(words[1]);
    return descending_ ? ~head : head;
  }

  int Order(std::string_view a, std::string_view b) const {
    return descending_ ? CompareKeys(b, a) : CompareKeys(a, b);
  }

  bool Beats(uint32_t a, uint32_t b) const {
    if (heads_[a] != heads_[b]) return heads_[a] < heads_[b];
    if (!sources_[a]->valid() || !sources_[b]->valid()) return sources_[a]->valid();
    const int order = Order(sources_[a]->key(), sources_[b]->key());
    return order != 0 ? order < 0 : a < b;
  }

  // Node n has the children 2n and 2n+1, and source i is node size+i. Returns the winner below `node`.
  uint32_t Build(size_t node) {
    if (node >= sources_.size()) return static_cast<uint32_t>(node - sources_.size());
    uint32_t winner = Build(2 * node);
    losers_[node] = Build(2 * node + 1);
    if (Beats(losers_[node], winner)) std::swap(losers_[node], winner);
    return winner;
  }

  void Replay() {
    uint32_t winner = winner_;
    heads_[winner] = HeadOf(*sources_[winner]);
    for (size_t node = (sources_.size() + winner) / 2; node > 0; node /= 2) {
      // The outcome is as good as random, so the two are exchanged by a mask and not by a branch.
      const uint32_t exchange = (losers_[node] ^ winner) & -static_cast<uint32_t>(Beats(losers_[node], winner));
      losers_[node] ^= exchange;
      winner ^= exchange;
    }
    winner_ = winner;
  }

  const std::vector<Source*> sources_;
  const bool descending_;
  std::vector<Head> heads_;
  std::vector<uint32_t> losers_;
  uint32_t winner_ = 0;
  bool valid_ = false;
  KeyBuffer last_key_;
};

}  // namespace tercet
