// The Registry on etcd's v3 JSON gateway. The gateway leaves out fields that are false or zero, writes 64-bit numbers
// as strings, and ignores fields that it does not know.

#include "control/etcd/etcd.h"

#include <fmt/core.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>
#include <utility>

#include "base/base64.h"
#include "base/hash.h"
#include "base/spelling.h"
#include "control/etcd/http_client.h"

namespace tercet {
namespace {

using Json = nlohmann::json;
using control::HttpClient;

// A request that meets an election in etcd hangs for 7 s. Its caller does better to ask again.
constexpr Duration kTimeout = 1s;
constexpr Duration kNewConnectionEvery = 3s;
constexpr int kKeysPerPage = 1000;
constexpr uint16_t kDefaultPort = 2379;
constexpr size_t kQuotedBytes = 200;
constexpr Duration kLogRepeatsEvery = 10s;
constexpr size_t kMostRefusalsKept = 64;
constexpr size_t kFewestOperations = 2;  // One key, and the election's.

// gRPC's codes, which the gateway passes on.
constexpr int kNotFound = 5;
constexpr int kResourceExhausted = 8;

int64_t NumberAt(const Json& object, const char* name) { return std::stoll(object.value(name, "0")); }

Error Full() {
  return {Code::kNoSpace,
          "etcd is full: run `etcdctl compact`, `defrag` and `alarm disarm`, and start it with "
          "--auto-compaction-mode=revision --auto-compaction-retention=10000"};
}

Error Refusal(const Json& reply) {
  // A streaming call wraps its error in an object. Other calls have a text there before etcd 3.6, and nothing since.
  const Json error = reply.value("error", Json()).is_object() ? reply.at("error") : reply;
  const int code = error.value("code", error.value("grpc_code", 0));
  const std::string message = error.at("message");
  if (code == kNotFound) return {Code::kStale, message};
  if (code == kResourceExhausted && message.find("space") != std::string::npos) return Full();
  const auto says = [&message](const char* words) { return message.find(words) != std::string::npos; };
  if (says("too many operations") || says("request is too large")) {
    return {Code::kInvalid, fmt::format("{}, by its --max-txn-ops or --max-request-bytes", message)};
  }
  return {Code::kTimeout, fmt::format("etcd refuses: {}", message)};
}

// The id of the member that gave this answer to a read of one key, if it found that revision.
std::optional<std::string> WitnessOf(const HttpClient::Reply& reply, int64_t revision) {
  try {
    const Json body = Json::parse(reply.body);
    if (!reply.ok() || NumberAt(body.at("kvs").at(0), "mod_revision") != revision) return std::nullopt;
    return body.at("header").at("member_id").get<std::string>();
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

// Any host has these addresses.
bool OnlyOnLocalhost(const Json& member) {
  const Json urls = member.value("clientURLs", Json::array());
  return std::all_of(urls.begin(), urls.end(), [](const Json& url) {
    const auto has = [&url](const char* host) { return url.get<std::string>().find(host) != std::string::npos; };
    return has("//127.0.0.1:") || has("//localhost:") || has("//[::1]:") || has("//0.0.0.0:");
  });
}

// Which localhost this is, since a clone of the machine has an etcd with the same id and addresses.
std::string ThisLocalhost() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code ignored;
  return fmt::format("{} {}", boot, std::filesystem::read_symlink("/proc/self/ns/net", ignored).string());
}

Result<uint64_t> IdentityIn(const Json& list) {
  const Json& header = list.at("header");
  const Json& members = list.at("members");
  const bool local = std::all_of(members.begin(), members.end(), OnlyOnLocalhost);
  return Hash(Json::array({header.at("cluster_id"), local ? ThisLocalhost() : "", members}).dump());
}

class Etcd : public Registry {
 public:
  Etcd(Runtime& runtime, const std::vector<HttpClient::Server>& servers)
      : runtime_(runtime), client_(runtime, servers) {
    for (const auto& server : servers) members_.emplace_back(runtime, server);
  }

  void List(std::string prefix, Callback<Result<std::vector<Item>>> done) override {
    std::string end = prefix;
    ++end.back();
    ListFrom({{"key", ToBase64(prefix)}, {"range_end", ToBase64(end)}, {"limit", kKeysPerPage}}, {}, std::move(done));
  }

  void Commit(std::vector<Expect> expects, std::vector<Change> changes, Callback<Result<int64_t>> done) override {
    Json compare = Json::array();
    for (const Expect& expect : expects) {
      Json one = expect.value ? Json{{"target", "VALUE"}, {"value", ToBase64(*expect.value)}}
                              : Json{{"target", "MOD"}, {"mod_revision", std::to_string(expect.revision)}};
      one.update({{"key", ToBase64(expect.key)}, {"result", "EQUAL"}});
      compare.push_back(std::move(one));
    }
    Json success = Json::array();
    for (const Change& change : changes) {
      Json operation = {{"key", ToBase64(change.key)}};
      if (change.value) operation["value"] = ToBase64(*change.value);
      if (change.lease != 0) operation["lease"] = std::to_string(change.lease);
      success.push_back({{change.value ? "request_put" : "request_delete_range", std::move(operation)}});
    }
    // A transaction with no operation counts as serializable, and would compare against one member's stale copy.
    if (changes.empty()) success.push_back({{"request_range", {{"key", ToBase64("/")}, {"count_only", true}}}});
    Callback<Result<int64_t>> adapt = [this, size = std::max(expects.size(), changes.size()),
                                       done = std::move(done)](const Result<int64_t>& revision) mutable {
      if (!revision && revision.error().code == Code::kInvalid) Shrink(size, revision.error());
      done(revision);
    };
    Call("kv/txn", {{"compare", std::move(compare)}, {"success", std::move(success)}}, std::move(adapt),
         [](const Json& reply) -> Result<int64_t> {
           const int64_t revision = NumberAt(reply.at("header"), "revision");
           if (!reply.value("succeeded", false)) return Fail(Code::kStale, "a key in etcd has changed");
           return revision;
         });
  }

  size_t most_operations() const override { return most_operations_; }

  void GrantLease(Duration ttl, Callback<Result<int64_t>> done) override {
    Call("lease/grant", {{"TTL", std::chrono::ceil<std::chrono::seconds>(ttl).count()}}, std::move(done),
         [](const Json& reply) -> Result<int64_t> { return std::stoll(reply.at("ID").get<std::string>()); });
  }

  void RenewLease(int64_t lease, Callback<Result<>> done) override {
    Call("lease/keepalive", {{"ID", std::to_string(lease)}}, std::move(done), [](const Json& reply) -> Result<> {
      if (NumberAt(reply.at("result"), "TTL") <= 0) return Fail(Code::kStale, "the lease has expired");
      return {};
    });
  }

  void RevokeLease(int64_t lease, Callback<Result<>> done) override {
    Call("lease/revoke", {{"ID", std::to_string(lease)}}, std::move(done), [](const Json&) { return Result<>(); });
  }

  Duration read_time() const override { return client_.LastDelay("/v3/kv/range"); }

  void Survey(const MemberState& each) override {
    const auto read = [](const Json& reply) -> Result<> {
      const std::string errors = reply.value("errors", Json::array()).dump();
      if (errors.find("NOSPACE") != std::string::npos) return Fail(Full());
      if (reply.contains("errors")) return Fail(Code::kUnavailable, "it reports " + errors);
      return {};
    };
    for (size_t index = 0; index < members_.size(); ++index) {
      if (members_[index].server.tls) TryNewConnection(members_[index]);
      // A member answers this by itself, so an election does not make the living ones pass for dead.
      Callback<Result<>> done = [this, index, each](const Result<>& state) {
        client_.SetDown(index, !state && state.error().code == Code::kTimeout);
        each(members_[index].address, state ? members_[index].admits : state);
      };
      Call(members_[index].client, "maintenance/status", Json::object(), std::move(done), read);
    }
    Callback<Result<uint64_t>> note = [this](const Result<uint64_t>& told) { identity_ = told.value_or(identity_); };
    Call("cluster/member/list", Json::object(), std::move(note), IdentityIn);
  }

  uint64_t identity() const override { return identity_; }

  // The members are counted by etcd, since --etcd may list only some, or one of them twice.
  void Attest(Expect key, Instant since, Callback<Result<>> done) override {
    Callback<Result<size_t>> counted = [this, key = std::move(key), since,
                                        done = std::move(done)](const Result<size_t>& count) mutable {
      if (!count) return done(Fail(count.error()));
      Poll(key, since, *count / 2 + 1, std::move(done));
    };
    Call("cluster/member/list", Json::object(), std::move(counted),
         [](const Json& reply) -> Result<size_t> { return reply.at("members").size(); });
  }

 private:
  struct Member {
    Member(Runtime& runtime, const HttpClient::Server& at)
        : server(at), address(ToString(at.address)), client(runtime, {at}) {}

    HttpClient::Server server;
    std::string address;
    HttpClient client;  // It reaches only this member, and the surveys keep its connection open.
    std::unique_ptr<HttpClient> newcomer;
    Instant newcomer_due;
    Result<> admits;  // The last newcomer.
  };

  struct Page {
    std::vector<Item> items;
    bool more = false;
    int64_t revision = 0;
  };

  // Certificates are checked only when a connection is made, so those that are open hide a refusal until a restart.
  void TryNewConnection(Member& member) {
    if (runtime_.Now() < member.newcomer_due) return;
    member.newcomer_due = Instant::max();
    member.newcomer = std::make_unique<HttpClient>(runtime_, std::vector{member.server});
    const auto note = [this, &member](const Result<HttpClient::Reply>& reply) {
      member.newcomer_due = runtime_.Now() + (reply ? kNewConnectionEvery : 0s);
      member.admits = {};
      if (reply) return;
      member.admits = Fail(
          Code::kUnavailable,
          fmt::format("it takes no new connection ({}), so this controller could not lead after a restart. Check the "
                      "certificates, and restart etcd if their authority has changed",
                      reply.error().message));
    };
    member.newcomer->Post("/v3/maintenance/status", "{}", kNewConnectionEvery + 3 * read_time(), note);
  }

  // etcd does not tell its limits, so they are found by halving.
  void Shrink(size_t refused, const Error& refusal) {
    if (refused <= kFewestOperations) {
      Noted("kv/txn", {Code::kTimeout, "etcd refuses even the smallest transaction: " + refusal.message});
    } else if (refused <= most_operations_) {
      most_operations_ = std::max(refused / 2, kFewestOperations);
      runtime_.Log(Severity::kWarning,
                   fmt::format("{}; going on with {} operations at a time", refusal.message, most_operations_));
    }
  }

  void ListFrom(Json request, std::vector<Item> items, Callback<Result<std::vector<Item>>> done) {
    Callback<Result<Page>> next = [this, request, items = std::move(items),
                                   done = std::move(done)](Result<Page> page) mutable {
      if (!page) return done(Fail(page.error()));
      std::ranges::move(page->items, std::back_inserter(items));
      if (!page->more || page->items.empty()) return done(std::move(items));
      request["key"] = ToBase64(items.back().key + '\0');
      // The header gives the store's latest revision, so only the first page's is the one that was read.
      request.emplace("revision", std::to_string(page->revision));
      ListFrom(std::move(request), std::move(items), std::move(done));
    };
    Call("kv/range", request, std::move(next), [](const Json& reply) -> Result<Page> {
      Page page{.more = reply.value("more", false), .revision = NumberAt(reply.at("header"), "revision")};
      for (const Json& item : reply.value("kvs", Json::array())) {
        page.items.push_back({FromBase64(item.value("key", "")).value(), FromBase64(item.value("value", "")).value(),
                              NumberAt(item, "mod_revision")});
      }
      return page;
    });
  }

  void Poll(const Expect& key, Instant since, size_t needed, Callback<Result<>> done) {
    struct Tally {
      size_t awaited = 0;
      Callback<Result<>> done;
      std::set<std::string> witnesses;
    };
    const auto tally = std::make_shared<Tally>(Tally{members_.size(), std::move(done)});
    const auto count = [tally, since, needed, revision = key.revision](const Result<HttpClient::Reply>& reply) {
      --tally->awaited;
      if (!tally->done) return;
      if (reply && reply->running_since < since) {
        if (auto member = WitnessOf(*reply, revision)) tally->witnesses.insert(std::move(*member));
      }
      if (tally->witnesses.size() >= needed) return std::exchange(tally->done, nullptr)({});
      if (tally->awaited == 0) tally->done(Fail(Code::kUnavailable, "most members of etcd may have restarted"));
    };
    const std::string request = Json{{"key", ToBase64(key.key)}}.dump();
    for (Member& member : members_) member.client.Post("/v3/kv/range", request, kTimeout, count);
  }

  // `read` may throw at a reply of the wrong shape.
  template <class T, class Read>
  void Call(std::string_view method, const Json& request, Callback<Result<T>> done, Read read) {
    Call(client_, method, request, std::move(done), read);
  }

  template <class T, class Read>
  void Call(HttpClient& client, std::string_view method, const Json& request, Callback<Result<T>> done, Read read) {
    auto interpret = [this, method = std::string(method), read](const HttpClient::Reply& reply) -> Result<T> {
      try {
        const Json body = Json::parse(reply.body);
        return !reply.ok() || body.contains("error") ? Fail(Noted(method, Refusal(body))) : read(body);
      } catch (const std::exception&) {
        return Fail(
            Noted(method,
                  {Code::kTimeout,
                   fmt::format(
                       "the server at --etcd does not answer like etcd 3.4 or later (HTTP {}: {}); give etcd's client "
                       "URL, and set enable-grpc-gateway in etcd's config file if it has one",
                       reply.status,
                       Json(reply.body.substr(0, kQuotedBytes)).dump(-1, ' ', true, Json::error_handler_t::replace))}));
      }
    };
    client.Post(fmt::format("/v3/{}", method), request.dump(), kTimeout,
                [interpret, done = std::move(done)](const Result<HttpClient::Reply>& reply) mutable {
                  if (reply) return done(interpret(*reply));
                  done(Fail(Code::kTimeout, fmt::format("can't reach etcd at {}; start etcd, or correct --etcd",
                                                        reply.error().message)));
                });
  }

  // Callers retry at once, so a refusal that repeats is logged with a count, and not each time.
  Error Noted(std::string_view method, Error refusal) {
    // A lease that has ended is an answer, and so is the limit of a transaction.
    if (refusal.code == Code::kStale || refusal.code == Code::kInvalid) return refusal;
    runtime_.Count("control.etcd_refused");
    const std::string text = fmt::format("{}: {}", method, refusal.message);
    if (repeats_.size() >= kMostRefusalsKept && !repeats_.contains(text)) repeats_.clear();
    Repeats& repeats = repeats_[text];
    ++repeats.count;
    if (runtime_.Now() < repeats.log_at) return refusal;
    runtime_.Log(Severity::kError, repeats.count == 1 ? text : fmt::format("{} ({} times)", text, repeats.count));
    repeats = {.log_at = runtime_.Now() + kLogRepeatsEvery};
    return refusal;
  }

  struct Repeats {
    uint64_t count = 0;
    Instant log_at;
  };

  Runtime& runtime_;
  size_t most_operations_ = kDefaultMostOperations;
  uint64_t identity_ = 0;
  std::map<std::string, Repeats> repeats_;
  HttpClient client_;
  std::deque<Member> members_;  // In the order of the client's servers.
};

Result<HttpClient::Server> ParseUrl(const std::string& url) {
  std::string_view rest = url;
  const bool tls = rest.starts_with("https://");
  if (tls || rest.starts_with("http://")) rest.remove_prefix(rest.find("//") + 2);
  if (rest.ends_with('/')) rest.remove_suffix(1);
  const bool has_port = rest.find(':') != std::string_view::npos && !rest.ends_with(']');
  const auto address = ParseAddress(has_port ? std::string(rest) : fmt::format("{}:{}", rest, kDefaultPort));
  if (!address) return Fail(Code::kUsage, fmt::format("'{}' is not an etcd URL, such as http://127.0.0.1:2379", url));
  return HttpClient::Server{*address, tls};
}

}  // namespace

Result<std::vector<HttpClient::Server>> ParseEtcdUrls(const std::vector<std::string>& urls) {
  // Before any message quotes a URL: a comma may have split a password over two of them.
  if (std::ranges::any_of(urls, [](const std::string& url) { return url.find_first_of("@?#") != std::string::npos; })) {
    return Fail(Code::kUsage,
                "an etcd URL may have no user name, password or query; turn etcd's users and roles off, and let it ask "
                "for a certificate (--etcd-cert-file)");
  }
  std::vector<HttpClient::Server> servers;
  for (const std::string& url : urls) {
    auto server = ParseUrl(Tidy(url));
    if (!server) return Fail(server.error());
    servers.push_back(std::move(*server));
  }
  if (servers.empty()) return Fail(Code::kUsage, "a controller needs the URL of at least one etcd member");
  return servers;
}

Result<std::unique_ptr<Registry>> ConnectEtcd(Runtime& runtime, const std::vector<std::string>& urls) {
  return ParseEtcdUrls(urls).map([&runtime](const auto& servers) -> std::unique_ptr<Registry> {
    return std::make_unique<Etcd>(runtime, servers);
  });
}

}  // namespace tercet
