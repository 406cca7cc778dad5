#include "cli/flags/s3_flags.h"

#include <filesystem>

#include "cli/flags/values.h"
#include "posix/places/s3_store.h"

namespace tercet::cli {
namespace {

constexpr const char* kVirtualHost = "virtual-host";

}  // namespace

std::vector<Flag> WithS3Flags(std::vector<Flag> flags, S3Options& into) {
  flags.insert(
      flags.end(),
      {{"--s3-endpoint", Text(into.endpoint, "URL"), "The server of an archive whose place begins with s3://."},
       {"--s3-region", Text(into.region, "NAME"), "The region of its bucket."},
       {"--s3-addressing",
        Choice(into.addressing,
               {{"path", S3Options::Addressing::kPath}, {kVirtualHost, S3Options::Addressing::kVirtualHost}}),
        "Whether requests go to HOST/BUCKET, or to BUCKET.HOST."},
       {"--s3-ca-file", Text(into.ca_file, "FILE"), "The authorities to trust there. Default: the system's."},
       {"--s3-credentials-file", Text(into.credentials_file, "FILE"),
        "Holds aws_access_key_id and aws_secret_access_key. It may change at any time."}});
  return flags;
}

Result<> CheckS3Flags(const S3Options& given) {
  const bool none = given.endpoint.empty() && given.ca_file.empty() && given.credentials_file.empty();
  return none ? Result<>() : posix::CheckS3Options(given);
}

std::vector<std::string> S3Arguments(const S3Options& given) {
  std::vector<std::string> arguments{
      "--s3-endpoint=" + given.endpoint, "--s3-region=" + given.region,
      "--s3-credentials-file=" + std::filesystem::absolute(given.credentials_file).native()};
  if (!given.ca_file.empty()) arguments.push_back("--s3-ca-file=" + std::filesystem::absolute(given.ca_file).native());
  if (given.addressing == S3Options::Addressing::kVirtualHost)
    arguments.push_back(std::string("--s3-addressing=") + kVirtualHost);
  return arguments;
}

}  // namespace tercet::cli
