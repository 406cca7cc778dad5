#pragma once

#include "archive/read/archived_state.h"
#include "cli/admin/session.h"
#include "cli/flags/command.h"
#include "posix/places/s3_options.h"

namespace tercet::cli {

inline constexpr const char* kTargetHelp = "A folder that every backup has at this path, or s3://BUCKET/PREFIX.";

// How a command finds an archive.
struct PlaceFlags {
  std::string place;  // An absolute path or an S3 URL, with no slash at its end.
  S3Options s3;

  // `more`, then a flag for the place, and those for S3.
  std::vector<Flag> With(std::vector<Flag> more, std::string name, std::string help, bool required = false);
  Result<std::shared_ptr<archive::Repository>> Open() const;
  // For a command that reads it in one go. Once the place has answered, each read outlasts a minute of faults.
  Result<std::shared_ptr<archive::Repository>> OpenPatiently(void (*notice)(std::string_view)) const;
  // Labels the place as that of the session's cluster, unless it is already. Returns the label's id.
  Result<uint64_t> Claim(AdminSession& session) const;
};

// Which state of the cluster to take from an archive.
struct MomentFlags : archive::Wish {
  std::vector<Flag> With(std::vector<Flag> more);
  Result<> Check() const;
  // `notice` is told which it is.
  Result<archive::ArchivedState> Find(const archive::Repository& place,
                                      const std::function<void(std::string_view)>& notice) const;
};

Value SnapshotName(std::string& into);

}  // namespace tercet::cli
