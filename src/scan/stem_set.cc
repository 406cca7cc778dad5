#include "scan/stem_set.h"

#include <optional>
#include <vector>

#include "base/check.h"
#include "store/key.h"

namespace tercet::scan {
namespace {

// An insertion walks half of a leaf, and each leaf costs a place in the tree and an allocation.
constexpr size_t kMostLeafBytes = 448;
constexpr size_t kLeastLeafBytes = 64;
constexpr size_t kLeafGrowth = 32;
constexpr uint64_t kBytesPerLeaf = 112;

struct CodedStem {
  uint64_t shared = 0;
  std::string_view suffix;
  uint64_t id = 0;

  static CodedStem Take(std::string_view& in) {
    CodedStem coded{TakeNumber(in)};
    const uint64_t length = TakeNumber(in);
    coded.suffix = {in.data(), length};
    in.remove_prefix(length);
    coded.id = TakeNumber(in);
    return coded;
  }

  void AppendTo(std::string& out) const {
    PutVarint(out, shared);
    PutVarint(out, suffix.size());
    out += suffix;
    PutVarint(out, id);
  }

 private:
  static uint64_t TakeNumber(std::string_view& in) {
    uint64_t number = static_cast<uint8_t>(in.front());
    if (number < 0x80) [[likely]] {
      in.remove_prefix(1);
    } else {
      TERCET_CHECK(GetVarint(in, number));
    }
    return number;
  }
};

class LeafReader {
 public:
  LeafReader(std::string_view bound, std::string_view entries) : rest_(entries) { stem_.Assign(0, bound); }

  bool Next() {
    if (rest_.empty()) return false;
    const CodedStem coded = CodedStem::Take(rest_);
    stem_.Assign(coded.shared, coded.suffix);
    id_ = static_cast<StemSet::Id>(coded.id);
    return true;
  }
  std::string_view stem() const { return stem_.view(); }
  StemSet::Id id() const { return id_; }
  std::string_view rest() const { return rest_; }

 private:
  std::string_view rest_;
  StemSet::Id id_ = 0;
  KeyBuffer stem_;
};

}  // namespace

StemSet::StemSet() { AddLeaf({}, {}); }

StemSet::Leaves::iterator StemSet::AddLeaf(Bound bound, std::string_view entries) {
  bytes_ += kBytesPerLeaf + bound.first.size() + std::string().capacity();
  const auto leaf = leaves_.try_emplace(std::move(bound)).first;
  SetEntries(leaf->second, entries);
  return leaf;
}

// A string would double as it grows.
void StemSet::SetEntries(std::string& leaf, std::string_view entries, size_t spare_bytes) {
  std::string fitted;
  fitted.reserve(entries.size() + spare_bytes);
  fitted = entries;
  bytes_ += fitted.capacity() - leaf.capacity();
  leaf.swap(fitted);
}

bool StemSet::Insert(std::string_view stem, Id id) {
  const auto leaf = std::prev(leaves_.upper_bound(BoundView{stem, id}));
  std::string& entries = leaf->second;
  // The stems that are passed are never put together: it is enough to know how much of `stem` the last one has.
  size_t matched = CommonPrefix(leaf->first.first, stem);
  std::string_view rest = entries;
  size_t place = 0;
  std::optional<CodedStem> next;
  for (; !rest.empty(); place = entries.size() - rest.size()) {
    const CodedStem coded = CodedStem::Take(rest);
    if (coded.shared > matched) continue;
    const std::string_view wanted = stem.substr(coded.shared);
    const size_t common = CommonPrefix(coded.suffix, wanted);
    const int order = CompareAfter(common, coded.suffix, wanted);
    if (order == 0 && coded.id == id) return false;
    if (order > 0 || (order == 0 && coded.id > id)) {
      next = {coded.shared + common, coded.suffix.substr(common), coded.id};
      break;
    }
    matched = coded.shared + common;
  }
  scratch_.clear();
  CodedStem{matched, stem.substr(matched), id}.AppendTo(scratch_);
  if (next) next->AppendTo(scratch_);
  const size_t replaced = entries.size() - rest.size() - place;
  if (entries.size() - replaced + scratch_.size() > entries.capacity())
    SetEntries(entries, entries, scratch_.size() + kLeafGrowth);
  entries.replace(place, replaced, scratch_);
  ++size_;
  if (entries.size() > kMostLeafBytes) Split(leaf);
  return true;
}

void StemSet::Split(Leaves::iterator leaf) {
  LeafReader reader(leaf->first.first, leaf->second);
  do {
    reader.Next();
  } while (reader.rest().size() > leaf->second.size() / 2);
  const size_t kept = leaf->second.size() - reader.rest().size();
  if (!reader.Next()) return;
  scratch_.clear();
  CodedStem{reader.stem().size(), {}, reader.id()}.AppendTo(scratch_);
  scratch_ += reader.rest();
  SetEntries(leaf->second, std::string_view(leaf->second).substr(0, kept));
  AddLeaf({std::string(reader.stem()), reader.id()}, scratch_);
}

void StemSet::VisitFrom(std::string_view start, Test visit) const {
  for (auto leaf = std::prev(leaves_.upper_bound(BoundView{start, 0})); leaf != leaves_.end(); ++leaf) {
    for (LeafReader reader(leaf->first.first, leaf->second); reader.Next();) {
      if (CompareKeys(reader.stem(), start) >= 0 && !visit(reader.stem(), reader.id())) return;
    }
  }
}

void StemSet::VisitBackFrom(std::string_view end, Test visit) const {
  std::vector<Bound> pairs;
  for (auto leaf = end.empty() ? leaves_.end() : leaves_.lower_bound(BoundView{end, 0}); leaf != leaves_.begin();) {
    --leaf;
    for (LeafReader reader(leaf->first.first, leaf->second); reader.Next() && (end.empty() || reader.stem() < end);)
      pairs.emplace_back(reader.stem(), reader.id());
    for (; !pairs.empty(); pairs.pop_back()) {
      if (!visit(pairs.back().first, pairs.back().second)) return;
    }
  }
}

void StemSet::Sweep(size_t leaves, Test drops) {
  std::vector<Bound> homeless;
  auto leaf = leaves_.lower_bound(sweep_at_);
  for (; leaves > 0 && leaf != leaves_.end(); --leaves) {
    scratch_.clear();
    KeyBuffer last;
    last.Assign(0, leaf->first.first);
    for (LeafReader reader(leaf->first.first, leaf->second); reader.Next();) {
      if (drops(reader.stem(), reader.id())) {
        --size_;
        continue;
      }
      const size_t shared = CommonPrefix(last.view(), reader.stem());
      CodedStem{shared, reader.stem().substr(shared), reader.id()}.AppendTo(scratch_);
      last.Assign(0, reader.stem());
    }
    if (scratch_.size() >= kLeastLeafBytes || leaf == leaves_.begin()) {
      if (scratch_ != leaf->second) SetEntries(leaf->second, scratch_);
      ++leaf;
      continue;
    }
    for (LeafReader reader(leaf->first.first, scratch_); reader.Next(); --size_)
      homeless.emplace_back(reader.stem(), reader.id());
    bytes_ -= kBytesPerLeaf + leaf->first.first.size() + leaf->second.capacity();
    leaf = leaves_.erase(leaf);
  }
  sweep_at_ = leaf == leaves_.end() ? Bound() : leaf->first;
  for (const auto& [stem, id] : homeless) Insert(stem, id);
}

}  // namespace tercet::scan
