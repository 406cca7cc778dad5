#include "gateway/key_poll.h"

#include <deque>
#include <memory>
#include <utility>

namespace tercet::gateway {
namespace {

// A client's questions go to one node at a time. So all nodes are told to count before any is waited for.
constexpr std::string_view kBegin = "recount";
constexpr std::string_view kResult = "keycount";
// Each takes a second.
constexpr int kMostFailures = 3;

// Its question keeps it alive, so it ends with its client.
class Poll : public std::enable_shared_from_this<Poll> {
 public:
  Poll(Caller& caller, Callback<const resp::KeyEstimate&> done) : caller_(caller), done_(std::move(done)) {}

  void Begin() {
    sum_.shards = caller_.slot_table().shards.size();
    for (const resp::SlotTable::Node& node : caller_.slot_table().nodes) {
      if (node.role == Role::kWrite && node.up) to_ask_.emplace_back(node.id, kBegin);
    }
    Continue();
  }

 private:
  void Continue() {
    if (to_ask_.empty()) return done_(sum_);
    const auto [node, section] = to_ask_.front();
    caller_.Ask({{"INFO", std::string(section)}, node},
                [self = shared_from_this()](const Bytes& reply) { self->Take(reply.view()); });
  }

  void Take(std::string_view reply) {
    const auto [node, section] = to_ask_.front();
    to_ask_.pop_front();
    if (reply.starts_with('-')) {
      // Others may have failed together with it.
      for (const resp::SlotTable::Node& other : caller_.slot_table().nodes) {
        if (!other.up) std::erase_if(to_ask_, [&other](const auto& question) { return question.first == other.id; });
      }
      if (++failures_ == kMostFailures) to_ask_.clear();
    } else if (section == kBegin) {
      to_ask_.emplace_back(node, kResult);
    } else {
      sum_.Add(resp::KeyEstimate::In(reply));
    }
    Continue();
  }

  Caller& caller_;
  Callback<const resp::KeyEstimate&> done_;
  std::deque<std::pair<NodeId, std::string_view>> to_ask_;
  resp::KeyEstimate sum_;
  int failures_ = 0;
};

}  // namespace

LocalTask EstimateKeys(Caller& caller, Function<resp::Reply(const resp::KeyEstimate&)> format) {
  return [&caller, format = std::move(format)](Callback<resp::Reply> done) mutable {
    const auto poll = std::make_shared<Poll>(
        caller, [format = std::move(format), done = std::move(done)](const auto& sum) mutable { done(format(sum)); });
    if (!caller.slot_table().shards.empty()) return poll->Begin();
    // A question for any node waits for the slot table.
    caller.Ask({{"INFO", std::string(kBegin)}}, [poll](const Bytes&) { poll->Begin(); });
  };
}

}  // namespace tercet::gateway
