#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tercet {

inline constexpr std::string_view kS3Scheme = "s3://";

// How to reach places that begin with kS3Scheme. Nothing is taken from the environment, or asked of any other host.
struct S3Options {
  // Whether the bucket's name goes after the endpoint's host in a URL, or before it.
  enum class Addressing : uint8_t { kPath, kVirtualHost };

  std::string endpoint;  // A URL.
  std::string region = "us-east-1";
  std::string ca_file;           // Empty: the system's authorities.
  std::string credentials_file;  // It is read for each request.
  Addressing addressing = Addressing::kPath;
};

}  // namespace tercet
