#include "whole/harness/feed_script.h"

#include <fmt/core.h>

#include <set>

#include "whole/harness/two_sites.h"

namespace tercet::whole {

FeedHost::FeedHost(Cluster& cluster, feed::Server::Options options, std::string repository)
    : host_(cluster.world().AddHost(fmt::format("feed-{}", cluster.NextNumber()))),
      options_(std::move(options)),
      repository_(std::move(repository)) {
  options_.listen = {host_.name(), 6379};
  Start();
}

void FeedHost::KillAndStart() {
  host_.Kill();
  server_.reset();
  Start();
}

// It remembers the label, so that it can start while the repository fails.
void FeedHost::Start() {
  Runtime& runtime = host_.Boot();
  const std::shared_ptr<ObjectStore> store = runtime.OpenPlace(repository_);
  if (!label_) label_ = archive::Repository::Open(store, repository_).value()->label();
  TERCET_CHECK(server_.emplace(runtime, std::make_shared<archive::Repository>(store, repository_, *label_), options_)
                   .Start()
                   .has_value());
}

Mirror::Mirror(Cluster& cluster, std::vector<Address> feeds, const ArchiveOperator::Rows& rows, UnixMs time,
               Slots slots)
    : cluster_(cluster),
      host_(cluster.world().AddHost(fmt::format("mirror-{}", cluster.NextNumber()))),
      runtime_(host_.Boot()),
      feeds_(std::move(feeds)),
      slots_(slots),
      began_(time),
      client_(cluster) {
  for (const auto& [key, row] : rows) {
    if (row.live && slots_.Has(key)) copy_[key] = row.value.view();
  }
  Crash();
}

void Mirror::Crash() {
  stream_.reset();
  life_.Reset();
  if (reading_again_) return;
  runtime_.After(50ms, life_.Bind([this] {
    stream_ = runtime_.network().Connect(feeds_[runtime_.Random() % feeds_.size()]);
    stream_->SetHandler(this);
    Ask();
  }));
}

void Mirror::Ask() {
  sim::Random& random = cluster_.world().random();
  stream_->Write(EncodeCommand({"XREAD", "COUNT", random.OneOf<std::string>({"1", "7", "1000"}), "BLOCK",
                                random.OneOf<std::string>({"0", "300"}), "STREAMS",
                                fmt::format("changes:{}-{}", slots_.first, slots_.last),
                                entries_.empty() ? std::to_string(began_) : entries_.back().id}));
}

size_t Mirror::OnInput(const Bytes& input) {
  std::string_view rest = input.view();
  const Result<probe::Reply> reply = ParseReply(rest);
  if (!reply) return 0;
  const size_t consumed = input.size() - rest.size();
  if (!reply->error_code().empty() && reply->error_code() != "TRYAGAIN") fault_ = reply->text;
  const auto apply = [this](const probe::Reply& item) { return Apply(item); };
  const bool taken = reply->items.empty() || std::ranges::all_of(reply->items.at(0).items.at(1).items, apply);
  taken && reply->error_code().empty() ? Ask() : Crash();
  return consumed;
}

bool Mirror::Apply(const probe::Reply& item) {
  FeedEntry entry{item.items.at(0).text};
  const std::vector<probe::Reply>& words = item.items.at(1).items;
  for (size_t i = 0; i < words.size(); i += 2) entry.fields[words[i].text] = words.at(i + 1).text;
  if (!entries_.empty() && entry.numbers() <= entries_.back().numbers())
    fault_ = entry.id + " follows " + entries_.back().id;
  if (entry.op() == "gap") {
    gap_times_[entry.id] = cluster_.world().TrueTime();
    ReadAgain(entry);
    return false;
  }
  if (entry.op() == "set") copy_[entry.fields.at("key")] = entry.fields.at("value");
  if (entry.op() == "del") copy_.erase(entry.fields.at("key"));
  entries_.push_back(std::move(entry));
  return true;
}

void Mirror::ReadAgain(const FeedEntry& gap) {
  reading_again_ = true;
  client_.Submit(Range("!", "~"), [this, gap](const check::Operation& scan) {
    if (scan.outcome != check::Outcome::kOk) return runtime_.After(200ms, [this, gap] { ReadAgain(gap); });
    const Slots slots = ParseSlots(gap.fields.at("slots")).value();
    std::erase_if(copy_, [&slots](const auto& row) { return slots.Has(row.first); });
    for (size_t i = 0; i < scan.keys.size(); ++i) {
      if (slots.Has(scan.keys[i])) copy_[scan.keys[i]] = scan.found[i].value();
    }
    entries_.push_back(gap);
    reading_again_ = false;
    Crash();
  });
}

std::vector<std::string> Mirror::gaps() const {
  std::vector<std::string> gaps;
  for (const FeedEntry& entry : entries_) {
    if (entry.op() == "gap") gaps.push_back(entry.fields.at("slots"));
  }
  return gaps;
}

Result<> Mirror::CatchUp(Duration limit) {
  const auto now = [this] { return static_cast<UnixMs>((cluster_.world().TrueTime() + clock_error) / 1ms); };
  const UnixMs wanted = now() + kSecondMs;
  const auto arrived = [&] {
    if (entries_.empty() || entries_.back().op() != "resolved") return false;
    const UnixMs second = entries_.back().second();
    return wanted <= second && second <= now() && second + 5 * kSecondMs > now();
  };
  const bool in_time = cluster_.world().RunUntil([&] { return arrived() || !fault_.empty(); }, limit);
  if (!fault_.empty()) return Fail(Code::kCorrupt, fault_);
  if (in_time) return {};
  return Fail(Code::kTimeout, fmt::format("the feed stops at {}, before {}",
                                          entries_.empty() ? "its start" : entries_.back().id, wanted));
}

Result<> Mirror::Check(Duration limit) {
  Result<Contents> contents = CatchUp(limit).and_then([this] { return TwoSites::ContentsOf(cluster_); });
  if (!contents) return Fail(contents.error());
  std::erase_if(*contents, [this](const auto& row) { return !slots_.Has(row.first); });
  const auto [ours, theirs] = std::ranges::mismatch(copy_, *contents);
  if (ours == copy_.end() && theirs == contents->end()) return {};
  return Fail(Code::kCorrupt, "the copy differs near " + (ours != copy_.end() ? ours : theirs)->first);
}

Result<> Mirror::CheckAgainst(const Diary& diary, Duration from) const {
  for (const auto& [key, writes] : diary.writes()) {
    if (!slots_.Has(key)) continue;
    const auto wrong = [&name = key](std::string_view what, const std::string& value) {
      return Fail(Code::kCorrupt, fmt::format("{} of {} {}", value.substr(0, value.find(' ')), name, what));
    };
    std::set<std::string> unseen;
    for (const Diary::Write& write : writes) unseen.insert(write.value.value_or(""));
    std::vector<const FeedEntry*> own;
    std::map<std::string, size_t> places;
    for (const FeedEntry& entry : entries_) {
      if (entry.op() == "resolved") continue;
      if (entry.op() == "gap" ? !ParseSlots(entry.fields.at("slots"))->Has(key) : entry.fields.at("key") != key)
        continue;
      own.push_back(&entry);
      if (entry.op() != "set") continue;
      const std::string& value = entry.fields.at("value");
      if (unseen.erase(value) == 0) return wrong("came twice, or was never written", value);
      places[value] = own.size();
    }
    // A write with no `set` entry lies between those of its acknowledged neighbours.
    size_t passed = 0;
    std::vector<std::pair<const Diary::Write*, bool>> lacking;  // Each says whether the key had a value.
    const auto excused = [&](size_t end) {
      const auto between = std::span(own).subspan(passed, end - passed);
      return std::ranges::all_of(std::exchange(lacking, {}), [&](const auto& each) {
        const Diary::Write& write = *each.first;
        return (!write.value && !each.second) || std::ranges::any_of(between, [&](const FeedEntry* entry) {
                 return entry->op() == "gap" ? gap_times_.at(entry->id) > write.sent
                                             : !write.value && entry->op() == "del";
               });
      });
    };
    bool had_value = false;
    for (const Diary::Write& write : writes) {
      const bool acknowledged = write.acknowledged != Duration::max();
      const bool follows_value = std::exchange(had_value, acknowledged && write.value);
      if (!acknowledged || write.sent < from) continue;
      const auto place = write.value ? places.find(*write.value) : places.end();
      if (place == places.end()) {
        lacking.emplace_back(&write, follows_value);
        continue;
      }
      if (place->second <= passed) return wrong("came out of order", *write.value);
      if (!excused(place->second)) return wrong("follows a write that was missed with no gap", *write.value);
      passed = place->second;
    }
    if (!excused(own.size())) return wrong("was missed with no gap", "one");
  }
  return {};
}

}  // namespace tercet::whole
