#pragma once

// What the tests of the change feed share: its process, and clients of it.

#include "feed/server.h"
#include "tools/probe/reply.h"
#include "whole/harness/archive_script.h"

namespace tercet::whole {

// `tercet feed`, on a host of its own. Requires: the archive has been started.
class FeedHost {
 public:
  explicit FeedHost(Cluster& cluster, feed::Server::Options options = {}, std::string repository = "/archive");
  ~FeedHost() { host_.Kill(); }

  const Address& address() const { return options_.listen; }
  sim::Host& host() { return host_; }
  void KillAndStart();

 private:
  void Start();

  sim::Host& host_;
  feed::Server::Options options_;
  const std::string repository_;
  std::optional<archive::Label> label_;
  std::optional<feed::Server> server_;
};

struct FeedEntry {
  std::string id;
  std::map<std::string, std::string> fields;

  std::pair<UnixMs, uint64_t> numbers() const { return {std::stoull(id), std::stoull(id.substr(id.find('-') + 1))}; }
  RestorePoint point() const {
    const uint64_t time = numbers().first;
    return {static_cast<ClockEra>(time / feed::Id::kEraUnit), time % feed::Id::kEraUnit / kSecondMs * kSecondMs};
  }
  const std::string& op() const { return fields.at("op"); }
  // Of a `resolved` entry.
  UnixMs second() const { return std::stoull(fields.at("time_ms")); }
  friend bool operator==(const FeedEntry&, const FeedEntry&) = default;
};

// Keeps a copy of some slots as the manual says: it starts from an export, and reads them again at a gap.
class Mirror final : StreamHandler {
 public:
  using Contents = std::map<std::string, std::string>;

  Mirror(Cluster& cluster, std::vector<Address> feeds, const ArchiveOperator::Rows& rows, UnixMs time,
         Slots slots = {});
  ~Mirror() override { host_.Kill(); }

  // Loses all but its copy and its last id, and goes on at any of the feeds.
  void Crash();
  void MoveTo(const Address& feed) {
    feeds_ = {feed};
    Crash();
  }
  const std::vector<FeedEntry>& entries() const { return entries_; }
  std::vector<std::string> gaps() const;
  // Runs the world until it has all changes that were made before the call.
  Result<> CatchUp(Duration limit = 90s);
  // Catches up, and compares the copy with the cluster. Requires: nobody writes.
  Result<> Check(Duration limit = 90s);
  // Whether it has had only the diary's writes, each at most once and in order, and each that was acknowledged after
  // the true time `from` or else a gap in its place.
  Result<> CheckAgainst(const Diary& diary, Duration from) const;

  Duration clock_error{};  // Of the clocks that the cluster goes by.

 private:
  size_t OnInput(const Bytes& input) override;
  void OnClosed(const Error& /*why*/) override { Crash(); }
  void Ask();
  // Returns false if it must stop for a gap.
  bool Apply(const probe::Reply& item);
  void ReadAgain(const FeedEntry& gap);

  Cluster& cluster_;
  sim::Host& host_;
  Runtime& runtime_;
  std::vector<Address> feeds_;
  const Slots slots_;
  const UnixMs began_;
  Client client_;
  Contents copy_;
  std::vector<FeedEntry> entries_;
  std::map<std::string, Duration> gap_times_;  // When it got each, by its id.
  std::string fault_;
  bool reading_again_ = false;
  std::unique_ptr<Stream> stream_;
  Lifetime life_;
};

}  // namespace tercet::whole
