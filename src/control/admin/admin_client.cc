#include "control/admin/admin_client.h"

#include <fmt/core.h>

#include <utility>

#include "cluster/leader_search.h"
#include "control/nodes/control_watch.h"
#include "peer/command_options.h"

namespace tercet {
namespace {

using control::AdminReply;
using control::AdminRequest;

constexpr Duration kAnswerTimeout = 1500ms;
// Outlasts a change of leader.
constexpr Duration kSearchFor = 7s;
constexpr Duration kInsistFor = 30s;
constexpr Duration kInsistEvery = 100ms;
constexpr Duration kRepeatOrderEvery = 250ms;
constexpr Duration kTellProgressEvery = 1s;
// An operation that has begun goes on through a change of leader, and so does the wait for it.
constexpr Duration kLongestSilence = 60s;
constexpr Duration kCheckSalvageFor = 60s;
// A salvaged shard that waits this long for the same thing is stuck again.
constexpr Duration kStuckAgainAfter = 10s;

}  // namespace

class AdminClient::Impl {
 public:
  Impl(Runtime& runtime, std::vector<Address> controllers, std::string secret)
      : runtime_(runtime),
        peers_(runtime, OptionsOfCommand(runtime, std::move(secret))),
        search_(runtime, std::move(controllers)) {}

  Peers& peers() { return peers_; }
  void Ask(const AdminRequest& request, Callback<Result<AdminReply>> done) { Send(SenderOf(request), std::move(done)); }

  void Send(Sender request, Callback<Result<AdminReply>> done) {
    Try({std::move(request), std::move(done), runtime_.Now() + kSearchFor});
  }

  // Repeats a request until it has finished.
  void Insist(const Sender& request, Duration patience, Callback<Result<std::string>> done) {
    Send(request, [this, request, patience, done = std::move(done)](Result<AdminReply> reply) mutable {
      if (!reply || reply->finished) return done(reply.map([](const AdminReply& answer) { return answer.text; }));
      if (patience <= 0s) return done(Fail(Code::kTimeout, fmt::format("still {}; run it again", reply->text)));
      runtime_.After(kInsistEvery, life_.Bind([this, request, patience, done = std::move(done)]() mutable {
        Insist(request, patience - kInsistEvery, std::move(done));
      }));
    });
  }

  struct Following {
    Sender request;
    Callback<const std::string&> progress;
    Callback<Result<std::string>> done;
    std::optional<Instant> answered_at;
    std::string told;
    Instant tell_at;
  };

  void Follow(Following following) {
    const Sender request = following.request;
    Send(request, [this, following = std::move(following)](Result<AdminReply> reply) mutable {
      const Instant now = runtime_.Now();
      if (reply && reply->finished) return following.done(std::move(reply->text));
      if (reply) following.answered_at = now;
      const bool patient = following.answered_at && now - *following.answered_at <= kLongestSilence;
      if (!reply && (reply.error().code == Code::kInvalid || !patient)) return following.done(Fail(reply.error()));
      const std::string& state = reply ? reply->text : reply.error().message;
      if (state != following.told && now >= following.tell_at) {
        following.told = state;
        following.tell_at = now + kTellProgressEvery;
        following.progress(state);
      }
      runtime_.After(kRepeatOrderEvery,
                     life_.Bind([this, following = std::move(following)]() mutable { Follow(std::move(following)); }));
    });
  }

  void Salvage(control::SalvageOptions options, bool check, Callback<Result<Salvaged>> done,
               Callback<const std::string&> waiting) {
    Ask({.verb = AdminRequest::Verb::kSalvage, .salvage = options},
        [this, options, check, done = std::move(done), waiting = std::move(waiting)](Result<AdminReply> reply) mutable {
          if (!reply) return done(Fail(reply.error()));
          const bool ordered = !reply->stuck_on.empty();
          if (check && (reply->finished ? ordered : reply->may_finish)) {
            const Instant deadline = runtime_.Now() + (ordered ? kCheckSalvageFor : kStuckAgainAfter);
            return Check({reply->text, reply->may_finish, std::move(done), deadline});
          }
          if (reply->order == 0) return done(Salvaged{reply->finished, reply->text});
          options.order = reply->order;
          waiting(reply->text);
          runtime_.After(kRepeatOrderEvery, life_.Bind([this, options, check, done = std::move(done),
                                                        waiting = std::move(waiting)]() mutable {
            Salvage(options, check, std::move(done), std::move(waiting));
          }));
        });
  }

  void BuildOf(const Address& controller, Callback<Result<Build>> done) {
    peers_.Call(peers_.Alias(controller), control::AskBuild{}, kAnswerTimeout, std::move(done));
  }

  void Verify(const Address& node, uint64_t id, Callback<Result<VerifyProgress>> done) {
    peers_.Call(peers_.Alias(node), VerifyFiles{id}, kAnswerTimeout, std::move(done));
  }

 private:
  struct Errand {
    Sender request;
    Callback<Result<AdminReply>> done;
    Instant deadline;
    std::string trouble;
    bool answered = false;  // `trouble` is a controller's own word, which says more than a failed connection.
  };

  struct OrderedSalvage {
    std::string report;
    bool names_idle_shards = false;
    Callback<Result<Salvaged>> done;
    Instant deadline;
    std::string stuck_on;
    Instant stuck_since;
  };

  // A dry run tells whether every shard serves.
  void Check(OrderedSalvage salvage) {
    Ask({.verb = AdminRequest::Verb::kSalvage, .salvage = {.dry_run = true}},
        [this, salvage = std::move(salvage)](const Result<AdminReply>& reply) mutable {
          const std::string stuck_on = reply ? reply->stuck_on : "\n" + reply.error().message;
          if (reply && reply->finished && stuck_on.empty()) {
            if (salvage.names_idle_shards) salvage.report += "\n\nEvery shard serves now.";
            return salvage.done(Salvaged{true, salvage.report});
          }
          const Instant now = runtime_.Now();
          if (std::exchange(salvage.stuck_on, stuck_on) != stuck_on || stuck_on.empty()) salvage.stuck_since = now;
          if (now >= salvage.deadline || now - salvage.stuck_since >= kStuckAgainAfter) {
            return salvage.done(Salvaged{
                false,
                fmt::format("This was ordered:\n{}\n\nBut not all shards have gone on.{}", salvage.report, stuck_on)});
          }
          runtime_.After(kRepeatOrderEvery,
                         life_.Bind([this, salvage = std::move(salvage)]() mutable { Check(std::move(salvage)); }));
        });
  }

  void Try(Errand errand) {
    const Sender request = errand.request;
    request(peers_, peers_.Alias(search_.target()), kAnswerTimeout,
            life_.Bind([this, errand = std::move(errand)](Result<AdminReply> reply) mutable {
              OnAnswer(std::move(errand), std::move(reply));
            }));
  }

  void OnAnswer(Errand errand, Result<AdminReply> reply) {
    if (reply ? !reply->redirect : reply.error().code != Code::kTimeout) {
      search_.Found();
      errand.done(std::move(reply));
      return;
    }
    if (reply || !errand.answered) {
      errand.trouble =
          reply ? fmt::format("{} says: {}", ToString(search_.target()), reply->redirect->why) : reply.error().message;
      errand.answered = reply.has_value();
    }
    if (runtime_.Now() >= errand.deadline) {
      errand.done(Fail(Code::kUnavailable, fmt::format("no leading controller answers ({})", errand.trouble)));
      return;
    }
    runtime_.After(search_.Missed(reply ? reply->redirect->leader : std::nullopt),
                   life_.Bind([this, errand = std::move(errand)]() mutable { Try(std::move(errand)); }));
  }

  Runtime& runtime_;
  Peers peers_;
  LeaderSearch search_;
  Lifetime life_;
};

AdminClient::AdminClient(Runtime& runtime, std::vector<Address> controllers, std::string secret)
    : impl_(std::make_unique<Impl>(runtime, std::move(controllers), std::move(secret))) {}

AdminClient::~AdminClient() = default;

void AdminClient::SetAdminKey(std::string key) { impl_->peers().SetAdminKey(std::move(key), Peers::Desk::kController); }

void AdminClient::Repeat(const Sender& request, Callback<Result<std::string>> done) {
  impl_->Insist(request, kInsistFor, std::move(done));
}

void AdminClient::Watch(Sender request, Callback<const std::string&> progress, Callback<Result<std::string>> done) {
  impl_->Follow({std::move(request), std::move(progress), std::move(done)});
}

void AdminClient::Status(Callback<Result<std::string>> done, bool as_order) {
  const AdminRequest request{.verb = AdminRequest::Verb::kStatus, .as_order = as_order};
  impl_->Ask(request, [done = std::move(done)](Result<AdminReply> reply) mutable {
    done(std::move(reply).map([](AdminReply&& answer) { return std::move(answer.text); }));
  });
}

void AdminClient::Remove(std::string name, Callback<Result<Removal>> done) {
  impl_->Ask({AdminRequest::Verb::kRemove, std::move(name)},
             [done = std::move(done)](Result<AdminReply> reply) mutable {
               done(reply.map([](const AdminReply& answer) { return Removal{answer.finished, answer.text}; }));
             });
}

void AdminClient::Salvage(control::SalvageOptions options, Callback<Result<Salvaged>> done,
                          Callback<const std::string&> waiting) {
  impl_->Salvage(options, /*check=*/false, std::move(done), std::move(waiting));
}

void AdminClient::SalvageAndCheck(control::SalvageOptions options, Callback<Result<Salvaged>> done,
                                  Callback<const std::string&> waiting) {
  impl_->Salvage(options, /*check=*/!options.dry_run, std::move(done), std::move(waiting));
}

void AdminClient::Upgrade(Callback<Result<std::string>> done) {
  Insist(AdminRequest{AdminRequest::Verb::kUpgrade}, std::move(done));
}

void AdminClient::BuildOf(const Address& controller, Callback<Result<Build>> done) {
  impl_->BuildOf(controller, std::move(done));
}

void AdminClient::Verify(const Address& node, uint64_t id, Callback<Result<VerifyProgress>> done) {
  impl_->Verify(node, id, std::move(done));
}

void AdminClient::Create(uint32_t nodes, Callback<Result<std::string>> done) {
  Insist(AdminRequest{.verb = AdminRequest::Verb::kCreate, .nodes = nodes}, std::move(done));
}

}  // namespace tercet
