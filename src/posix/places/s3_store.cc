#include "posix/places/s3_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <boost/property_tree/xml_parser.hpp>
#include <mutex>
#include <sstream>
#include <thread>

#include "base/spelling.h"
#include "base/text.h"
#include "posix/endpoint.h"
#include "posix/places/signature.h"
#include "posix/threads.h"

namespace tercet::posix {
namespace {

using Xml = boost::property_tree::ptree;

constexpr int kTries = 4;
constexpr size_t kRequestsAtOnce = 32;
constexpr Duration kPauseStep = 100ms;
// An object may have 10,000 parts, so they grow by this much with each thousand.
constexpr uint64_t kPartBytes = 8 * kMiB;

struct Server {
  Address address;
  bool tls = true;
  std::string authority;  // As the URL has it.
};

Result<Server> ServerOf(const S3Options& options) {
  if (options.endpoint.empty() || options.credentials_file.empty())
    return Fail(Code::kInvalid, "a place in S3 needs --s3-endpoint and --s3-credentials-file");
  std::string rest = Tidy(options.endpoint);
  std::ranges::transform(rest, rest.begin(), [](unsigned char c) { return static_cast<char>(std::tolower(c)); });
  const bool tls = !rest.starts_with("http://");
  if (!tls || rest.starts_with("https://")) rest.erase(0, rest.find("//") + 2);
  if (rest.ends_with('/')) rest.pop_back();
  const bool has_port = rest.find(':') != std::string::npos && !rest.ends_with(']');
  const auto address = ParseAddress(has_port ? rest : rest + (tls ? ":443" : ":80"));
  if (!address || rest.find_first_of("@/?#") != std::string::npos)
    return Fail(Code::kInvalid,
                "--s3-endpoint must be a URL with no user and no path, such as https://s3.example:9000");
  if (options.addressing == S3Options::Addressing::kVirtualHost && NumericEndpoint(*address))
    return Fail(Code::kInvalid, "--s3-addressing=virtual-host needs a host's name in --s3-endpoint, and not a number");
  return Server{*address, tls, rest};
}

Server VirtualHostOf(const std::string& bucket, Server server) {
  server.address.host.insert(0, bucket + '.');
  server.authority.insert(0, bucket + '.');
  return server;
}

// Empty if the text is no XML.
Xml Parsed(const std::string& text) {
  Xml tree;
  std::istringstream input(text);
  try {
    read_xml(input, tree);
  } catch (const boost::property_tree::ptree_error&) {
    return {};
  }
  return tree;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Options options, const std::string& place) : options_(std::move(options)), place_(place) {
    const std::string path = place.substr(kS3Scheme.size()) + '/';
    bucket_ = path.substr(0, path.find('/'));
    prefix_ = path.substr(bucket_.size() + 1);
  }

  Result<std::unique_ptr<ObjectWriter>> Create(const std::string& name) override;

  Result<std::string> Read(const std::string& name, uint64_t offset, uint64_t size) override {
    return Ask("GET", name, {}, {}, fmt::format("bytes={}-{}", offset, offset + size - 1)).map([&](HttpReply reply) {
      if (reply.status == 206) return std::move(reply.body);
      return reply.status == 200 && offset < reply.body.size() ? reply.body.substr(offset, size) : std::string();
    });
  }

  Result<std::vector<std::string>> List(const std::string& folder) override {
    const std::string prefix = prefix_ + folder + (folder.empty() ? "" : "/");
    S3Query query{{"delimiter", "/"}, {"list-type", "2"}, {"prefix", prefix}};
    std::vector<std::string> names;
    do {
      const auto reply = Ask("GET", std::nullopt, query);
      if (!reply) return Fail(reply.error());
      const Xml document = Parsed(reply->body);
      const auto page = document.get_child_optional("ListBucketResult");
      if (!page) return Fail(Code::kIo, fmt::format("{}: the server's reply is no list of objects", place_));
      for (const auto& [tag, entry] : *page) {
        std::string key = entry.get(tag == "CommonPrefixes" ? "Prefix" : "Key", "");
        if (key.ends_with('/')) key.pop_back();
        if (key.size() > prefix.size()) names.push_back(key.substr(prefix.size()));
      }
      query["continuation-token"] = page->get("NextContinuationToken", "");
      if (page->get("IsTruncated", "") == "true" && query["continuation-token"].empty())
        return Fail(Code::kInvalid,
                    fmt::format("{}: the server cut a list short, and does not say how to go on", place_));
    } while (!query["continuation-token"].empty());
    std::ranges::sort(names);
    return names;
  }

  Result<> Remove(const std::string& name) override {
    const auto reply = Ask("DELETE", name);
    return reply || reply.error().code == Code::kNotFound ? Result<>() : Fail(reply.error());
  }

  bool keeps_old_versions() const override { return keeps_old_versions_; }
  size_t width() const override { return kRequestsAtOnce; }

  void SideBySide(size_t threads, const std::function<void()>& work) override {
    std::vector<std::thread> others;
    for (size_t i = 1; i < threads; ++i) {
      if (auto thread = StartThread("tercet-s3", [&work] { work(); })) others.push_back(std::move(*thread));
    }
    work();
    for (std::thread& thread : others) thread.join();
  }

  // About an object, or else the bucket. Every request of this store may be repeated, so passing faults are tried
  // again.
  Result<HttpReply> Ask(const std::string& method, const std::optional<std::string>& name, const S3Query& query = {},
                        std::string_view body = {}, const std::string& range = "", SentBytes* sent = nullptr) {
    const bool in_path = options_.addressing == S3Options::Addressing::kPath;
    const auto server =
        ServerOf(options_).map([&](const Server& plain) { return in_path ? plain : VirtualHostOf(bucket_, plain); });
    if (!server) return Fail(server.error());
    const std::string path = fmt::format("{}/{}", in_path ? "/" + bucket_ : "", name ? prefix_ + *name : "");
    for (int tries = 1;; ++tries) {
      const auto credentials = Credentials();
      if (!credentials) return Fail(credentials.error());
      const UnixMs now = std::chrono::system_clock::now().time_since_epoch() / 1ms;
      HttpRequest request = Signed(*credentials, options_.region, now, server->authority, method, path, query, body);
      if (!range.empty()) request.headers["range"] = range;
      request.sent = sent;
      auto reply = Exchange(*server, request).and_then([&](HttpReply got) { return Judge(method, std::move(got)); });
      // Some servers give the id "null" to objects that have no versions.
      if (reply && !reply->version_id.empty() && reply->version_id != "null") keeps_old_versions_ = true;
      if (reply) return reply;
      if (reply.error().code != Code::kTimeout || tries == kTries)
        return Fail(reply.error().code, fmt::format("{}/{}: {}", place_, name.value_or(""), reply.error().message));
      std::this_thread::sleep_for((tries - 1) * (tries - 1) * kPauseStep);
    }
  }

 private:
  // A file that is being rewritten is missing or incomplete for a moment.
  Result<S3Credentials> Credentials() {
    Result<S3Credentials> read = ReadS3Credentials(options_.credentials_file);
    const std::lock_guard lock(mutex_);
    if (read) credentials_ = *read;
    return credentials_ ? *credentials_ : read;
  }

  Result<HttpReply> Exchange(const Server& server, const HttpRequest& request) {
    Result<HttpConnection> connection = TakeConnection(server);
    Result<HttpReply> reply = connection ? connection->Exchange(request) : Fail(connection.error());
    const std::lock_guard lock(mutex_);
    if (!reply) {
      idle_.clear();  // The server has most likely closed them too.
      // Certificates that have worked before may only be in the middle of their renewal.
      const Code code = reached_ && reply.error().code == Code::kInvalid ? Code::kIo : reply.error().code;
      return Fail(code, fmt::format("can't reach {}: {}", server.authority, reply.error().message));
    }
    reached_ = true;
    if (connection->usable()) idle_.push_back(std::move(*connection));
    return reply;
  }

  Result<HttpConnection> TakeConnection(const Server& server) {
    if (const std::lock_guard lock(mutex_); !idle_.empty()) {
      HttpConnection connection = std::move(idle_.back());
      idle_.pop_back();
      return connection;
    }
    return HttpConnection::Open(server.address, server.tls, options_.ca_file);
  }

  // The reply that completes an upload may begin as a success, and then hold an error.
  static Result<HttpReply> Judge(const std::string& method, HttpReply reply) {
    const bool fine = reply.status / 100 == 2 || (reply.status == 416 && method == "GET");
    if (fine && method != "POST") return reply;
    const Xml document = Parsed(reply.body);
    const std::string code = document.get("Error.Code", "");
    if (fine && code.empty() && !document.empty()) return reply;
    const bool passing = fine || reply.status >= 500 || reply.status == 429 || reply.status == 408 ||
                         code == "RequestTimeout" || code == "OperationAborted";
    return Fail(
        code == "NoSuchKey" ? Code::kNotFound : (passing ? Code::kTimeout : Code::kIo),
        Printable(fmt::format("the server says {} {} {}", reply.status, code, document.get("Error.Message", ""))));
  }

  const S3Options options_;
  const std::string place_;
  std::string bucket_;
  std::string prefix_;  // Empty, or it ends in a slash.
  std::atomic<bool> keeps_old_versions_ = false;
  std::mutex mutex_;  // Guards the rest.
  bool reached_ = false;
  std::vector<HttpConnection> idle_;
  std::optional<S3Credentials> credentials_;  // The last that could be read.
};

// A small object goes in one request, and a large one in parts. Those that are appended at once go side by side.
class S3Writer final : public ObjectWriter {
 public:
  S3Writer(S3Store& store, std::string name) : store_(store), name_(std::move(name)) {}
  ~S3Writer() override {
    if (!upload_.empty()) std::ignore = store_.Ask("DELETE", name_, {{"uploadId", upload_}});
  }

  Result<> Append(std::string_view bytes) override {
    buffer_ += bytes;
    return buffer_.size() < part_bytes() ? Result<>() : SendParts();
  }

  Result<> Finish() override {
    if (upload_.empty()) return store_.Ask("PUT", name_, {}, buffer_, "", sent()).map([](const HttpReply&) {});
    if (Result<> sent = buffer_.empty() ? Result<>() : SendParts(); !sent) return sent;
    const std::string list = fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", parts_);
    return store_.Ask("POST", name_, {{"uploadId", upload_}}, list).map([this](const HttpReply&) { upload_.clear(); });
  }

 private:
  uint64_t part_bytes() const { return kPartBytes * (1 + part_count_ / 1000); }

  Result<> SendParts() {
    if (upload_.empty()) {
      const auto begun = store_.Ask("POST", name_, {{"uploads", ""}});
      if (!begun) return Fail(begun.error());
      upload_ = Parsed(begun->body).get("InitiateMultipartUploadResult.UploadId", "");
      if (upload_.empty()) return Fail(Code::kIo, "the S3 server gave no id for the upload of " + name_);
    }
    std::vector<Result<HttpReply>> replies(std::max<size_t>(buffer_.size() / part_bytes(), 1));
    std::atomic<size_t> next = 0;
    store_.SideBySide(replies.size(), [&] {
      for (size_t i = next++; i < replies.size(); i = next++) {
        const size_t size = i + 1 < replies.size() ? part_bytes() : std::string_view::npos;
        const S3Query query{{"partNumber", std::to_string(part_count_ + i + 1)}, {"uploadId", upload_}};
        replies[i] =
            store_.Ask("PUT", name_, query, std::string_view(buffer_).substr(i * part_bytes(), size), "", sent());
      }
    });
    for (const Result<HttpReply>& reply : replies) {
      if (!reply) return Fail(reply.error());
      parts_ += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", ++part_count_, reply->etag);
    }
    buffer_.clear();
    return {};
  }

  S3Store& store_;
  const std::string name_;
  std::string buffer_;
  std::string upload_;  // Its id, from the first part until it is complete.
  std::string parts_;
  uint64_t part_count_ = 0;
};

Result<std::unique_ptr<ObjectWriter>> S3Store::Create(const std::string& name) {
  return std::make_unique<S3Writer>(*this, name);
}

}  // namespace

Result<> CheckS3Options(const S3Options& options) {
  return ServerOf(options)
      .and_then([&](const Server&) { return ReadS3Credentials(options.credentials_file); })
      .map([](const S3Credentials&) {});
}

std::shared_ptr<ObjectStore> StoreInS3(const S3Options& options, const std::string& place) {
  return std::make_shared<S3Store>(options, place);
}

}  // namespace tercet::posix
