#include "posix/places/signature.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <optional>
#include <sstream>

#include "base/calendar.h"
#include "base/hmac.h"
#include "base/spelling.h"
#include "posix/whole_file.h"

namespace tercet::posix {
namespace {

std::string Hex(std::string_view bytes) {
  std::string hex;
  for (const unsigned char byte : bytes) hex += fmt::format("{:02x}", byte);
  return hex;
}

std::string Sha256(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

// In base 64. Nothing if the system's policy forbids this hash.
std::optional<std::string> Md5(std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), hash.data(), &size, EVP_md5(), nullptr) != 1) return std::nullopt;
  std::array<unsigned char, 2 * size_t{EVP_MAX_MD_SIZE}> text{};
  return std::string(text.begin(), text.begin() + EVP_EncodeBlock(text.data(), hash.data(), static_cast<int>(size)));
}

std::string Escaped(std::string_view text, std::string_view plain = "-_.~") {
  std::string escaped;
  for (const char c : text) {
    const auto byte = static_cast<unsigned char>(c);
    const bool stays = std::isalnum(byte) != 0 || plain.find(c) != std::string_view::npos;
    escaped += stays ? std::string(1, c) : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

}  // namespace

Result<S3Credentials> ReadS3Credentials(const std::string& path) {
  Result<std::string> text = ReadWholeFile(path, 1 * kMiB);
  if (!text) return Fail(Code::kInvalid, text.error().message);
  std::map<std::string, std::map<std::string, std::string>> profiles;
  std::string profile = "[default]";
  std::ranges::replace(*text, '\r', '\n');
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines, line);) {
    line.resize(std::min({line.find(" #"), line.find(" ;"), line.size()}));
    const size_t equals = line.find('=');
    std::string name = Tidy(line.substr(0, equals));
    std::ranges::transform(name, name.begin(), [](unsigned char c) { return static_cast<char>(std::tolower(c)); });
    if (name.starts_with('[')) profile = name;
    if (name.starts_with("export ")) name = Tidy(name.substr(name.find(' ')));
    if (name.starts_with("aws_") && equals != std::string::npos)
      profiles[profile][name] = Tidy(line.substr(equals + 1));
  }
  auto& values = profiles.size() == 1 ? profiles.begin()->second : profiles["[default]"];
  for (const char* name : {"aws_access_key_id", "aws_secret_access_key"}) {
    if (!values[name].empty()) continue;
    return Fail(Code::kInvalid, fmt::format("{} needs a line '{} = ...'{}, in UTF-8", path, name,
                                            profiles.size() > 1 ? " under [default]" : ""));
  }
  return S3Credentials{values["aws_access_key_id"], values["aws_secret_access_key"], values["aws_session_token"]};
}

HttpRequest Signed(const S3Credentials& credentials, const std::string& region, UnixMs now, const std::string& host,
                   const std::string& method, const std::string& path, const S3Query& query, std::string_view body) {
  std::string time = FormatTime(now);
  std::erase_if(time, [](char c) { return c == '-' || c == ':'; });
  const std::string body_hash = Sha256(body);
  HttpRequest request{.method = method,
                      .target = Escaped(path, "-_.~/"),
                      .headers = {{"host", host}, {"x-amz-content-sha256", body_hash}, {"x-amz-date", time}},
                      .body = body};
  if (!credentials.session_token.empty()) request.headers["x-amz-security-token"] = credentials.session_token;
  // A bucket with Object Lock demands a checksum of each object and part. Every imitator of S3 knows this one.
  if (auto md5 = method == "PUT" ? Md5(body) : std::nullopt) request.headers["content-md5"] = std::move(*md5);

  std::string parameters;
  for (const auto& [name, value] : query)
    parameters += fmt::format("{}{}={}", parameters.empty() ? "" : "&", name, Escaped(value));
  std::string headers;
  std::string names;
  for (const auto& [name, value] : request.headers) {
    headers += fmt::format("{}:{}\n", name, value);
    names += (names.empty() ? "" : ";") + name;
  }
  const std::string canonical =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", method, request.target, parameters, headers, names, body_hash);

  const std::array<std::string, 4> parts{time.substr(0, time.find('T')), region, "s3", "aws4_request"};
  const std::string scope = fmt::to_string(fmt::join(parts, "/"));
  std::string key = "AWS4" + credentials.secret;
  for (const std::string& part : parts) key = Hmac(key, part);
  const std::string signature = Hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, Sha256(canonical)));
  request.headers["authorization"] = fmt::format("AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}",
                                                 credentials.key_id, scope, names, Hex(signature));
  if (!parameters.empty()) request.target += "?" + parameters;
  return request;
}

}  // namespace tercet::posix
