#include "whole/harness/two_sites.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/calendar.h"

namespace tercet::whole {
namespace {

constexpr const char* kPlace = "/archive";
constexpr Duration kStep = 100ms;

std::vector<Address> WriteNodes(const Cluster& cluster) {
  std::vector<Address> nodes;
  for (const std::string& name : cluster.Nodes(Role::kWrite)) nodes.push_back(cluster.AddressOf(name));
  return nodes;
}

}  // namespace

Tool::Tool(Cluster& cluster)
    : cluster_(cluster),
      host_(cluster.world().AddHost(fmt::format("tool-{}", cluster.NextNumber()))),
      runtime_(host_.Boot()),
      owners_(runtime_, WriteNodes(cluster), kSecret) {}

Tool& Tool::Restore(restore::Restorer::Order order, std::optional<size_t> most_step_bytes) {
  const auto place = archive::Repository::Open(runtime_.OpenPlace(kPlace), kPlace);
  if (!place) {
    outcome_ = Fail(place.error());
    return *this;
  }
  const auto scratch = FileStore::Open(runtime_, "scratch", FileStore::Kind::kScratch, MakeBlockCache(kMiB)).value();
  restore::Context context{runtime_, owners_, *place, scratch, notice_};
  context.most_step_bytes = most_step_bytes.value_or(context.most_step_bytes);
  restorer_.emplace(std::move(context), std::move(order),
                    [this](Result<std::string> outcome) { outcome_ = std::move(outcome); });
  return *this;
}

Tool& Tool::Promote(restore::Switch::Promotion promotion) {
  switch_.Promote(promotion, [this](Result<std::string> outcome) { outcome_ = std::move(outcome); });
  return *this;
}

Callback<Result<restore::Switch::Logged>> Tool::EndWithRounds() {
  return [this](const Result<restore::Switch::Logged>& logged) {
    outcome_ = logged.map([](const auto& done) { return std::to_string(done.rounds); });
  };
}

Tool& Tool::Demote() {
  switch_.Demote(EndWithRounds());
  return *this;
}

Tool& Tool::Recall() {
  switch_.Recall(EndWithRounds());
  return *this;
}

Result<std::string> Tool::Await(Duration limit) {
  if (cluster_.world().RunUntil([this] { return ended(); }, limit)) return *outcome_;
  return Fail(Code::kTimeout, "the command still runs, and has said:\n" + output_);
}

Result<> Tool::AwaitOutput(const std::string& text) {
  const auto said = [&] { return output_.find(text) != std::string::npos; };
  cluster_.world().RunUntil([&] { return said() || ended(); }, 2min);
  if (said()) return {};
  return Fail(Code::kTimeout, output_ + (ended() && !*outcome_ ? outcome_->error().message : ""));
}

TwoSites::TwoSites(uint64_t seed, const Shape& first, const Shape& second, std::optional<Version> newest)
    : source(seed, first), target(~seed, second) {
  for (Cluster* site : newest ? std::vector{&source, &target} : std::vector<Cluster*>()) {
    site->edit_flags = [newest](NodeOptions& options) { options.build.versions.newest = *newest; };
    for (const std::string& name : site->Nodes()) TERCET_CHECK(site->Start(name).has_value());
  }
  TERCET_CHECK(source.AwaitHealthy() && target.AwaitHealthy());
  KeepPace();
}

void TwoSites::KeepPace() {
  target.world().After(kStep, life_.Bind([this] {
    source.world().RunFor(kStep);
    CopyPlace();
    KeepPace();
  }));
}

void TwoSites::CopyPlace() {
  const sim::DiskFaults faults = std::exchange(copy().faults(), {});
  const auto carry = [](const std::string& path, ObjectStore& from, ObjectStore& to) {
    const auto writer = to.Create(path).value();
    TERCET_CHECK(writer->Append(from.Read(path, 0, 64 * kMiB).value()) && writer->Finish());
  };
  const std::vector<std::string> had = copy().Files();
  for (const std::string& path : had) {
    if (carries_fences && path.starts_with(archive::kFencePrefix)) carry(path, reader_.store(), archive.store());
  }
  std::set<std::string> gone(had.begin(), had.end());
  std::erase_if(gone, [](const std::string& path) { return path.starts_with(archive::kFencePrefix); });
  for (const std::string& path : archive.drive().Files()) {
    if (gone.erase(path) != 0 && !path.starts_with(archive::kReceiptsFolder)) continue;
    carry(path, archive.store(), reader_.store());
  }
  for (const std::string& path : gone) TERCET_CHECK(reader_.store().Remove(path).has_value());
  copy().faults() = faults;
}

Result<UnixMs> TwoSites::Archived(Tool& tool) {
  const Result<std::string> rounds = tool.Await();
  if (!rounds) return Fail(rounds.error());
  nlohmann::json status;
  for (Duration waited{}; waited < 1min; waited += kStep) {
    target.world().RunFor(kStep);
    status = source.Status().value().at("archive");
    if (status.at("rounds") >= std::stoull(*rounds)) {
      CopyPlace();
      return ParseTime(status.at("latest").get<std::string>());
    }
  }
  return Fail(Code::kTimeout, "the archive does not get it: " + status.dump());
}

Result<TwoSites::Contents> TwoSites::ContentsOf(Cluster& cluster, check::Source from) {
  const check::Operation scan = Client(cluster, from).Insist(Range("!", "~"));
  if (scan.outcome != check::Outcome::kOk) return Fail(Code::kUnavailable, "a scan got " + scan.error);
  Contents contents;
  for (size_t i = 0; i < scan.keys.size(); ++i) contents[scan.keys[i]] = scan.found[i].value();
  return contents;
}

Result<> TwoSites::TargetHolds(const Result<ArchiveOperator::Rows>& rows) {
  if (!rows) return Fail(rows.error());
  for (const check::Source from : {check::Source::kBackup, check::Source::kOwner}) {
    Client client(target, from);
    Contents expected;
    for (const auto& [key, row] : *rows) {
      if (row.live) expected[key] = row.value.view();
      const std::vector value{row.live ? check::Value(row.value.view()) : std::nullopt};
      const std::vector version{row.version ? check::Value(std::to_string(*row.version)) : std::nullopt};
      if (client.Insist(Get(key)).found != value) return Fail(Code::kCorrupt, key + " has another value");
      if (client.Insist(GetVersion(key)).found != version) return Fail(Code::kCorrupt, key + " has another version");
    }
    const Result<Contents> contents = ContentsOf(target, from);
    if (!contents) return Fail(contents.error());
    if (*contents != expected)
      return Fail(Code::kCorrupt,
                  fmt::format("a scan differs: it has {} keys, for {}", contents->size(), expected.size()));
  }
  return {};
}

}  // namespace tercet::whole
