#include "whole/harness/archive_script.h"

#include <fmt/core.h>

#include "archive/read/reader.h"
#include "archive/read/verify.h"
#include "archive/retention.h"
#include "base/calendar.h"
#include "control/admin/archive_messages.h"

namespace tercet::whole {
namespace {

// So small that a few seconds of log make many runs.
constexpr uint64_t kBufferBytes = 2 * kKiB;
constexpr uint64_t kKeysPerShard = 60;

}  // namespace

ArchiveOperator::ArchiveOperator(Cluster& cluster, std::string place)
    : cluster_(cluster),
      name_(std::move(place)),
      runtime_(cluster.world().AddHost("reader of " + name_).Boot()),
      store_(runtime_.OpenPlace(name_)),
      scratch_(FileStore::Open(runtime_, "scratch", FileStore::Kind::kScratch, MakeBlockCache(kMiB)).value()) {}

Result<uint64_t> ArchiveOperator::Claim() {
  uint64_t cluster_id = 0;
  for (const std::string& name : cluster_.Nodes()) {
    if (const Node* node = cluster_.node(name)) cluster_id = std::max(cluster_id, node->map().cluster_id);
  }
  return archive::Repository::Claim(store_, name_, {cluster_id, cluster_.shape().shards, runtime_.Random()})
      .map([](const auto& place) { return place->label().id; });
}

Result<std::string> ArchiveOperator::Order(uint64_t label_id, Duration keep_for, Duration base_every) {
  const control::StartArchive request{runtime_.Random(), name_, label_id, static_cast<uint64_t>(keep_for / 1ms),
                                      static_cast<uint64_t>(base_every / 1ms)};
  return cluster_.Await<std::string>([&](auto done) { cluster_.admin().Insist(request, done); });
}

Result<std::string> ArchiveOperator::Start(Duration keep_for, Duration base_every) {
  return Claim().and_then([&](uint64_t label_id) { return Order(label_id, keep_for, base_every); });
}

Result<std::string> ArchiveOperator::Lease(Duration length) {
  return Claim().and_then([&](uint64_t label_id) {
    const control::StartArchive request{runtime_.Random(), name_, label_id, 24h / 1ms,
                                        1h / 1ms,          true,  true,     static_cast<uint64_t>(length / 1ms)};
    return cluster_.Await<std::string>([&](auto done) { cluster_.admin().Insist(request, done); });
  });
}

Result<std::string> ArchiveOperator::Stop(bool no_standby) {
  return cluster_.Await<std::string>(
      [&](auto done) { cluster_.admin().Insist(control::StopArchive{no_standby}, done); });
}

std::vector<TimeSpan> ArchiveOperator::Times() {
  const auto catalog = archive::Repository::Open(store_, name_).and_then([](const auto& place) {
    return archive::Catalog::Read(*place);
  });
  return catalog ? catalog->Times() : std::vector<TimeSpan>();
}

Result<UnixMs> ArchiveOperator::AwaitPresent(Duration limit) {
  const UnixMs wanted = (cluster_.world().TrueTime() / 1s + 1) * kSecondMs;
  for (Duration waited{}; waited < limit; waited += 500ms) {
    cluster_.world().RunFor(500ms);
    if (const auto times = Times(); !times.empty() && times.back().last >= wanted) return times.back().last;
  }
  return Fail(Code::kTimeout, "the archive does not reach " + FormatTime(wanted));
}

Result<ArchiveOperator::Rows> ArchiveOperator::RowsOf(const archive::Repository& place,
                                                      const Result<archive::ArchivedState>& moment,
                                                      const KeyRange& keys) {
  if (!moment) return Fail(moment.error());
  Rows rows;
  const archive::RowSink sink = [&rows](const Row& row) -> Result<> {
    if (!rows.emplace(row.key, row).second) return Fail(Code::kCorrupt, row.key + " was exported twice");
    return {};
  };
  return archive::ReadAt(place, *moment, {keys}, scratch_, sink, kBufferBytes).map([&rows] { return std::move(rows); });
}

Result<archive::ArchivedState> ArchiveOperator::Find(const archive::Wish& wish) {
  return archive::Repository::Open(store_, name_).and_then([&](const auto& place) {
    return archive::ArchivedState::Find(*place, wish);
  });
}

Result<ArchiveOperator::Rows> ArchiveOperator::Export(std::optional<UnixMs> time, const KeyRange& keys) {
  return archive::Repository::Open(store_, name_).and_then([&](const auto& place) {
    return RowsOf(*place, archive::ArchivedState::Find(*place, {.by_time = true, .time = time, .follows = true}), keys);
  });
}

Result<ArchiveOperator::Rows> ArchiveOperator::ExportSnapshot(const std::string& id) {
  return archive::Repository::Open(store_, name_).and_then([&](const auto& place) {
    return RowsOf(*place, archive::ArchivedState::OfSnapshot(*place, id), {});
  });
}

Result<std::string> ArchiveOperator::TakeSnapshot() {
  return Claim().and_then([&](uint64_t label_id) {
    const control::TakeSnapshot request{runtime_.Random(), name_, label_id};
    Result<std::string> id = cluster_.Await<std::string>([&](auto done) {
      cluster_.admin().Follow(
          request, [](const std::string&) {}, done);
    });
    if (const auto place = archive::Repository::Open(store_, name_); place && id)
      std::ignore = archive::NoteGiven(**place, {request.id, *id});
    return id;
  });
}

Result<> ArchiveOperator::DeleteSnapshot(const std::string& id) {
  return archive::Repository::Open(store_, name_).and_then([&](const auto& place) {
    return archive::DeleteSnapshot(*place, id).map([](bool) {});
  });
}

std::string ArchiveOperator::Verify() {
  std::string problems;
  const auto verified = archive::Repository::Open(store_, name_).and_then([&](const auto& place) {
    return archive::Verify(
        *place, "", [&](const std::string& problem) { problems += problem + "\n"; }, [](const auto&) {});
  });
  return verified ? problems : verified.error().message;
}

sim::DiskFaults AnyFaultOfARepository(sim::Random& random, const sim::Drive& place) {
  return random.OneOf<sim::DiskFaults>({{},
                                        {},
                                        {.capacity_bytes = place.used_bytes() + 10 * kKiB},
                                        {.delay = 300ms},
                                        {.hung = true},
                                        {.sync_fails_one_in = 4, .write_fails_one_in = 8, .remove_fails_one_in = 4},
                                        {.read_fails_one_in = 4}});
}

Diary::Diary(Cluster& cluster, size_t value_bytes) : cluster_(cluster), value_bytes_(value_bytes) {
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) WriteNext(clients_.emplace_back(cluster), shard);
}

void Diary::WriteNext(Client& client, ShardId shard) {
  sim::World& world = cluster_.world();
  sim::Random& random = world.random();
  const std::string key = fmt::format("diary{}{}", cluster_.TagIn(shard), random.Between(1, kKeysPerShard));
  std::vector<Write>& writes = writes_[key];
  if (writes.empty()) writes.push_back({.acknowledged = 0s});
  std::optional<std::string>& value = writes.emplace_back(Write{.sent = world.TrueTime()}).value;
  if (!random.OneIn(8)) {
    value = fmt::format("{} ", cluster_.NextNumber());
    for (uint64_t left = random.Between(0, value_bytes_); left > 0; --left) *value += static_cast<char>(random.Next());
  }
  const auto done = [this, &client, &world, shard, &writes, at = writes.size() - 1](const check::Operation& outcome) {
    if (outcome.outcome == check::Outcome::kOk) writes[at].acknowledged = world.TrueTime();
    failures_ += outcome.outcome == check::Outcome::kOk ? 0 : 1;
    world.After(world.random().Between(1ms, 60ms), life_.Bind([this, &client, shard] { WriteNext(client, shard); }));
  };
  client.Submit(value ? Set(key, *value) : Del({key}), life_.Bind(done));
}

Result<> Diary::Check(const ArchiveOperator::Rows& rows, UnixMs time, Duration slack) const {
  const Duration instant = std::chrono::milliseconds(time);
  for (const auto& [key, writes] : writes_) {
    std::optional<std::string> found;
    if (const auto row = rows.find(key); row != rows.end() && row->second.live) found = row->second.value.view();
    Duration overwritten{};  // Whatever was acknowledged before this has been overwritten in time.
    for (const Write& write : writes) {
      if (write.acknowledged < instant - slack) overwritten = write.sent;
    }
    const auto explains = [&](const Write& write) {
      return write.value == found && write.sent < instant + slack && write.acknowledged >= overwritten;
    };
    if (std::ranges::any_of(writes, explains)) continue;
    const auto name = [](const auto& value) { return value ? value->substr(0, value->find(' ')) : "nothing"; };
    std::string text = fmt::format("at {} the archive has {} for {}. Its writes, in ms from then:", FormatTime(time),
                                   name(found), key);
    for (const Write& write : std::span(writes).subspan(1)) {
      text += fmt::format(
          " {} from {} to {};", name(write.value), (write.sent - instant) / 1ms,
          write.acknowledged == Duration::max() ? "never" : std::to_string((write.acknowledged - instant) / 1ms));
    }
    return Fail(Code::kCorrupt, text);
  }
  return {};
}

Result<> Diary::CheckAll(ArchiveOperator& archive, uint64_t step, Duration slack) const {
  const std::vector<TimeSpan> times = archive.Times();
  if (times.empty()) return Fail(Code::kNotFound, "no time can be read");
  for (const TimeSpan& span : times) {
    for (UnixMs next = span.first; next < span.last + step * kSecondMs; next += step * kSecondMs) {
      const UnixMs time = std::min(next, span.last);
      Result<> right = archive.Export(time).and_then([&](const auto& rows) { return Check(rows, time, slack); });
      if (!right) return right;
    }
  }
  const std::string problems = archive.Verify();
  return problems.empty() ? Result<>() : Fail(Code::kCorrupt, problems);
}

}  // namespace tercet::whole
