#include "tools/transfer/walks.h"

#include <fmt/core.h>

#include <bitset>

#include "base/glob.h"
#include "base/text.h"
#include "base/unsent_writes.h"
#include "tools/transfer/progress.h"
#include "tools/transfer/writes.h"

namespace tercet::transfer {
namespace {

using Type = wire::Token::Type;

constexpr size_t kWordsOfRow = 4;

// SCANFROM or EXPORTFROM, from the first page to the last.
class Walk {
 public:
  Walk(Client& cluster, std::string_view command, std::string_view pattern, Slots slots)
      : cluster_(cluster), command_(command), slots_(slots), pattern_(pattern) {}

  bool ended() const { return !shard_; }

  // `take` gets what the page has found.
  Result<> Next(const Client::OnReply& take) {
    const auto on_page = [&](wire::Reply page) -> Result<> {
      if (page.size() < 4 || page[3].type != Type::kArray) return Fail(cluster_.Unexpected(command_));
      shard_ = page[1].type == Type::kNil ? std::nullopt : std::optional(page[1].number);
      key_ = page[2].text;
      return take(page.subspan(4));
    };
    return cluster_.Call({command_, std::to_string(*shard_), key_, "MATCH", pattern_, "COUNT", "10000", "SLOTS",
                          fmt::format("{}-{}", slots_.first, slots_.last)},
                         on_page);
  }

 private:
  Client& cluster_;
  std::string_view command_;
  Slots slots_;
  std::string pattern_;
  std::optional<int64_t> shard_ = 0;
  std::string key_;
};

// A key for each of the slots in which keys may fit the pattern.
std::vector<std::string> KeysOfSlots(std::string_view pattern, Slots slots) {
  if (const std::optional<std::string_view> tag = TagOf(GlobPrefix(pattern))) {
    const std::string key = fmt::format("{{{}}}", *tag);
    return slots.Has(key) ? std::vector{key} : std::vector<std::string>();
  }
  std::vector<std::string> keys;
  std::bitset<kSlotCount> found;
  for (uint64_t number = 0; keys.size() < slots.last - slots.first + 1U; ++number) {
    std::string key = std::to_string(number);
    if (!slots.Has(key) || found[SlotOf(key)]) continue;
    found.set(SlotOf(key));
    keys.push_back(std::move(key));
  }
  return keys;
}

// The walk finds no key that is absent, though a rollback could bring it back. So the log gets the pattern itself. That
// comes first: a key is then either put back before the walk begins, or not at all.
Result<> AnnounceDeletion(Client& cluster, std::string_view pattern, Slots slots, const Notice& notice) {
  // It can't be taken back, so a walk that is refused from the start must not leave it behind.
  Result<> done = Walk(cluster, "SCANFROM", pattern, slots).Next([](wire::Reply) { return Result<>(); });
  if (!done) return done;
  Writes writes(cluster);
  for (const std::string& key : KeysOfSlots(pattern, slots))
    done = done.and_then([&] { return writes.Add(key, Encoded({"WILLDEL", key, pattern})); });
  done = done.and_then([&] { return writes.Finish(); });
  if (done) return done;
  // A process of release 0.6.0 lacks the command, and a user may have the right to each key but not to their range.
  const std::string& why = done.error().message;
  if (!ErrorHasClause(why, "answered: ERR unknown command") && !ErrorHasClause(why, "must cover every key"))
    return done;
  notice(fmt::format("warning: a rollback may bring back keys that are absent now, since {}", why));
  return {};
}

}  // namespace

Result<> ReadCluster(Client& cluster, std::string_view pattern, Slots slots, const RowSink& sink) {
  const auto take = [&sink](wire::Reply words) -> Result<> {
    for (; words.size() >= kWordsOfRow; words = words.subspan(kWordsOfRow)) {
      Row row{.key = words[0].text, .expires_at = static_cast<UnixMs>(words[3].number)};
      if (words[1].type != Type::kNil) row.value = words[1].text;
      if (words[2].type != Type::kNil) row.version = ParseDecimal<uint64_t>(words[2].text);
      if (auto taken = sink(row); !taken) return taken;
    }
    return {};
  };
  Result<> read = cluster.Call({"READONLY"});
  for (Walk walk(cluster, "EXPORTFROM", pattern, slots); read && !walk.ended();) read = walk.Next(take);
  return read;
}

// A watch takes the way of a write, and needs only the right to read.
Result<std::optional<std::string>> RefusalOfWrites(Client& cluster, std::string_view key) {
  std::optional<std::string> refusal;
  cluster.Send(Encoded({"WATCH", key}), [&refusal](wire::Reply reply) {
    if (reply[0].type == Type::kError) refusal = Printable(reply[0].text);
    return Result<>();
  });
  cluster.Send(Encoded({"UNWATCH"}), [](wire::Reply) { return Result<>(); });
  return cluster.Await().map([&refusal] { return refusal; });
}

Result<> DeleteKeys(Client& cluster, std::string_view pattern, Slots slots, bool dry_run, uint64_t& keys,
                    const Notice& notice) {
  Result<> done = dry_run ? Result<>() : AnnounceDeletion(cluster, pattern, slots, notice);
  Writes writes(cluster);
  Progress progress;
  for (Walk walk(cluster, "SCANFROM", pattern, slots); done && !walk.ended();) {
    std::vector<std::string> found;
    done = walk.Next([&](wire::Reply page) {
      for (const wire::Token& key : page) found.emplace_back(key.text);
      return Result<>();
    });
    if (dry_run) {
      keys += found.size();
    } else {
      for (const std::string& key : found) done = done.and_then([&] { return writes.Add(key, Encoded({"DEL", key})); });
      done = writes.WithDoubts(done.and_then([&] { return writes.Finish(); }));
      keys = writes.applied();
    }
    if (!done && !dry_run) done.error().message += ". A rollback may still leave deleted the absent keys that fit";
    if (progress.Due()) notice(fmt::format("Keys so far: {}.", keys));
  }
  return done;
}

}  // namespace tercet::transfer
