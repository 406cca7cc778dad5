#include "cli/archive/place_flags.h"

#include <fmt/core.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/calendar.h"
#include "base/spelling.h"
#include "cli/flags/s3_flags.h"
#include "control/admin/archive_messages.h"
#include "posix/places/places.h"

namespace tercet::cli {
namespace {

Result<std::string> ParsePlace(std::string_view text) {
  std::error_code error;
  std::string place = std::filesystem::exists(text, error) ? std::string(text) : Tidy(text);
  if (place.empty()) return Fail(Code::kInvalid, "the value is empty");
  if (place.starts_with("S3://")) place.front() = 's';
  if (place.starts_with(kS3Scheme)) {
    while (place.size() > kS3Scheme.size() && place.ends_with('/')) place.pop_back();
    const std::filesystem::path path = place.substr(kS3Scheme.size());
    if (!path.empty() && path.is_relative() && path.native() == path.lexically_normal().native()) return place;
  }
  if (place.find("://") != std::string::npos || place.starts_with("s3:") || place.starts_with('~'))
    return Fail(Code::kInvalid, fmt::format("'{}' is neither a folder's path nor s3://BUCKET/PREFIX", place));
  const std::filesystem::path folder = std::filesystem::absolute(place + '/', error);
  if (error) return Fail(Code::kInvalid, fmt::format("can't find {}: {}", place, error.message()));
  return folder.lexically_normal().parent_path();
}

}  // namespace

std::vector<Flag> PlaceFlags::With(std::vector<Flag> more, std::string name, std::string help, bool required) {
  const auto take = [this](std::string_view text) {
    return ParsePlace(text).map([this](std::string parsed) { place = std::move(parsed); });
  };
  more.push_back({std::move(name), {.kind = "PLACE", .take = take, .verbatim = true}, std::move(help), required});
  return WithS3Flags(std::move(more), s3);
}

Result<std::shared_ptr<archive::Repository>> PlaceFlags::Open() const {
  return archive::Repository::Open(posix::OpenPlace(place, s3), place);
}

Result<std::shared_ptr<archive::Repository>> PlaceFlags::OpenPatiently(void (*notice)(std::string_view)) const {
  return Open().map([notice](std::shared_ptr<archive::Repository> opened) {
    opened->Insist([notice, given_up = std::make_shared<std::atomic<bool>>()](const Error& error, int tries) {
      constexpr int kMostTries = 60;
      if (tries == kMostTries) *given_up = true;
      if (*given_up) return false;
      if (tries == 1) notice("Trying again: " + error.message);
      std::this_thread::sleep_for(1s);
      return true;
    });
    return opened;
  });
}

Result<uint64_t> PlaceFlags::Claim(AdminSession& session) const {
  const auto status = session.Status(/*as_order=*/true);
  if (!status) return Fail(status.error());
  const uint64_t cluster_id = std::strtoull(status->value("cluster_id", "").c_str(), nullptr, 16);
  if (const Result<> able = control::CheckCanArchive(cluster_id, status->value("version", Version{0})); !able)
    return Fail(able.error());
  std::error_code error;
  if (!place.starts_with(kS3Scheme)) std::filesystem::create_directories(place, error);
  if (error) return Fail(Code::kIo, fmt::format("can't make the folder {}: {}", place, error.message()));
  const archive::Label label{cluster_id, status->at("shards").value("total", 0U), session.NewId()};
  return archive::Repository::Claim(posix::OpenPlace(place, s3), place, label).map([](const auto& claimed) {
    return claimed->label().id;
  });
}

std::vector<Flag> MomentFlags::With(std::vector<Flag> more) {
  const auto take = [this](std::string_view text) -> Result<> {
    by_time = true;
    time.reset();
    if (Likeness(text) == Likeness("latest")) return {};
    return ParseTime(text).map([this](UnixMs parsed) { time = parsed; });
  };
  more.push_back(
      {"ID", SnapshotName(snapshot),
       "A snapshot. Default: the latest if the archive ends with it, or with no snapshot the latest second."});
  more.push_back({"--at", {"TIME", take}, "A second instead, such as 2027-01-08T15:04:05Z, or latest."});
  return more;
}

Result<archive::ArchivedState> MomentFlags::Find(const archive::Repository& place,
                                                 const std::function<void(std::string_view)>& notice) const {
  auto moment = Check().and_then([&] { return archive::ArchivedState::Find(place, *this); });
  if (!moment) return moment;
  const std::string& id = moment->snapshot_id();
  notice(fmt::format("Reading {}.", id.empty() ? "as of " + FormatTime(moment->time()) : "the snapshot " + id));
  const UnixMs now = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  if (const std::string caveat = moment->Caveat(*this, now); !caveat.empty()) notice(caveat);
  return moment;
}

Result<> MomentFlags::Check() const {
  if (by_time && !snapshot.empty()) return Fail(Code::kUsage, "give a snapshot's id or --at, and not both");
  return {};
}

Value SnapshotName(std::string& into) {
  return {"TEXT", [&into](std::string_view text) { return archive::CheckSnapshotId(text).map([&] { into = text; }); }};
}

}  // namespace tercet::cli
