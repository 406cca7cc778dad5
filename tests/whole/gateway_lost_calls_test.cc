// Seeded libraries repeat, cancel and die, while their connections are reset and their gateway is reloaded or stopped,
// at any byte. Nothing may run twice or in part, and nothing may be refused that no library could have sent again.

#include <fmt/core.h>

#include <list>

#include "base/random.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_lost_calls_test {
namespace {

using probe::Command;

// A part of a call. Its keys have a tag that no other has.
struct Job {
  enum class Kind : uint8_t { kCount, kTransfer, kReset };

  std::vector<Command> Commands() const {
    const Command count = {"INCR", tag + "n"};
    if (kind == Kind::kCount) return {count};
    if (kind == Kind::kTransfer) return {{"MULTI"}, {"INCR", tag + "with"}, count, {"EXEC"}};
    return {{"SET", tag + "with", "old", "IFNEWER", "7"}, {"SET", tag + "with", "1"}, count};
  }

  Kind kind = Kind::kCount;
  std::string tag;
  std::string story;  // For a failure's message.
  bool confirmed = false;
  // Outside a transaction, a part may run if it is sent once an earlier one's refusal has been read.
  struct Refusals {
    bool any = false;
    bool interrupted = false;  // One was not that of a repeat.
  };
  Refusals read;
  Refusals read_before_count;  // When that was last sent, unless it has been confirmed before.
};

struct Library {
  std::string name;
  bool repeats_whole_calls = true;  // Or only what is unanswered.
  size_t least_piece = 1;           // Unless the call ends.
};

struct Program {
  struct Step {
    Command command;
    Job* job = nullptr;
    bool repeated = false;
    size_t bytes_behind = 0;  // Of the call.
  };

  Library library;
  sim::Host& host;
  Runtime& runtime;
  std::unique_ptr<PlainClient> client;
  bool greeted = false;
  bool was_refused = false;  // On this connection.
  std::vector<Step> call;
  size_t answered = 0;
  size_t sent = 0;  // Whole commands.
  std::string unsent;
  Duration pace{};
  Instant next_at;
  Instant lost_at = Instant::max();  // The call first was.
};

class GatewayLostCalls : public GatewayScript, public testing::WithParamInterface<uint64_t> {
 protected:
  GatewayLostCalls() : GatewayScript({}, {.threads = 2}) {
    for (const Library& library : {Library{"redis-py", true, 1400}, Library{"ioredis", false}, Library{""}}) {
      sim::Host& host = world.AddHost("program-" + library.name);
      programs_.push_back({library, host, host.Boot()});
    }
  }

  void Run(Duration length) {
    Instant fault_at = world.Now();
    for (const Instant end = world.Now() + length; world.Now() < end && !HasFailure();) {
      for (Program& program : programs_) Advance(program);
      WriteBeside();
      if (world.Now() >= fault_at) {
        Disturb();
        fault_at = world.Now() + random_.Between(1ms, random_.OneIn(4) ? 16'000ms : 500ms);
      }
      world.RunFor(random_.Between(100us, 8000us));
    }
  }

  void CheckData() {
    for (Program& program : programs_) program.client.reset();
    world.RunFor(3s);
    PlainClient reader(cluster, gateway);
    for (const Job& job : jobs_) reader.Send({"MGET", job.tag + "n", job.tag + "with"});
    for (const Job& job : jobs_) {
      const std::string found = reader.Next();
      const bool whole = found == (job.kind == Job::Kind::kCount ? "[1, (nil)]" : "[1, 1]");
      const bool unfinished = job.kind == Job::Kind::kReset ? found.starts_with("[(nil)") : found == "[(nil), (nil)]";
      const auto [refused, interrupted] = job.read_before_count;
      if (job.kind == Job::Kind::kReset && (found == "[1, (nil)]" ? refused : found == "[1, old]" && interrupted))
        continue;
      ASSERT_TRUE(whole || (unfinished && !job.confirmed)) << job.tag << " has " << found << job.story;
    }
    EXPECT_GT(std::ranges::count_if(jobs_, &Job::confirmed), 100);
    EXPECT_GT(served_beside_, 100U);
  }

 private:
  void Disturb() {
    Program& program = programs_[random_.Below(programs_.size())];
    const uint64_t fault = random_.Below(10);
    if (fault < 5) {
      world.ResetConnections(program.host, gateway.host());
    } else if (fault < 7) {  // It cancels its call, or dies.
      program.client.reset();
      program.call.clear();
    } else if (fault < 9) {
      gateway.Restart();
    } else {
      gateway.StopAndStart();
    }
  }

  void BeginCall(Program& program) {
    const bool slow = random_.OneIn(12);
    program.call.clear();
    for (uint64_t left = slow ? 1500 : random_.Between(1, random_.OneIn(3) ? 100 : 3); left > 0; --left) {
      const auto kind = static_cast<Job::Kind>(random_.Below(3));
      const bool allowed = kind != Job::Kind::kTransfer || has_transactions_;
      Job& job = jobs_.emplace_back(allowed ? kind : Job::Kind::kCount, "{" + std::to_string(jobs_.size()) + "}");
      for (Command& command : job.Commands()) program.call.push_back({std::move(command), &job});
    }
    program.pace = slow ? 250ms : 0ms;
    program.lost_at = Instant::max();
    SendFrom(program, 0);
  }

  static void SendFrom(Program& program, size_t first) {
    program.answered = program.sent = first;
    program.unsent.clear();
    for (const Program::Step& step : std::span(program.call).subspan(first))
      program.unsent += probe::EncodeCommand(step.command);
    size_t left = program.unsent.size();
    for (Program::Step& step : std::span(program.call).subspan(first))
      step.bytes_behind = left -= probe::EncodeCommand(step.command).size();
  }

  void Connect(Program& program) {
    program.client = std::make_unique<PlainClient>(cluster, program.runtime, gateway.address());
    program.client->Send({"CLIENT", "SETINFO", "LIB-NAME", program.library.name});
    program.greeted = program.was_refused = false;
    if (program.answered >= program.call.size()) return program.call.clear();
    // No library tries for ever, and no quarantine lasts so.
    program.lost_at = std::min(program.lost_at, world.Now());
    if (world.Now() - program.lost_at > 5s) return program.call.clear();
    for (Program::Step& step : program.call) step.repeated = true;
    SendFrom(program, program.library.repeats_whole_calls ? 0 : program.answered);
  }

  void Advance(Program& program) {
    while (program.client && program.client->replies_waiting() > 0) {
      const std::string reply = program.client->Next();
      if (!std::exchange(program.greeted, true)) continue;
      const Program::Step& step = program.call.at(program.answered++);
      CheckReply(reply, step.repeated, program.was_refused);
      step.job->story += fmt::format("\n{} ms, {}: {} {} got {}", world.Now().time_since_epoch() / 1ms,
                                     program.library.name, step.command.front(), step.command.back(), reply);
      step.job->read.any |= reply.starts_with('-');
      step.job->read.interrupted |=
          reply.starts_with(step.repeated ? "-CLUSTERDOWN" : "-") || reply.find("the rest of") != std::string::npos;
      step.job->confirmed |= step.command == step.job->Commands().back() && (reply == ":1" || reply == "[:1, :1]");
    }
    if (world.Now() < program.next_at) return;
    program.next_at = world.Now() + program.pace;
    if (!program.client || program.client->closed()) return Connect(program);
    if (!program.greeted) return;
    if (program.answered >= program.call.size()) BeginCall(program);
    const size_t bytes = std::min<size_t>(random_.Between(program.library.least_piece, 3000), program.unsent.size());
    program.client->stream().Write(std::string_view(program.unsent).substr(0, bytes));
    program.unsent.erase(0, bytes);
    for (; program.sent < program.call.size(); ++program.sent) {
      const Program::Step& step = program.call[program.sent];
      if (step.bytes_behind < program.unsent.size()) break;
      if (step.command == step.job->Commands().back() && !step.job->confirmed)
        step.job->read_before_count = step.job->read;
    }
  }

  // Of the same sender, and to the keys that the others have just written, but never with the same arguments.
  void WriteBeside() {
    if (!bystander_ || bystander_->closed()) {
      bystander_ = std::make_unique<PlainClient>(cluster, gateway);
      bystander_was_refused_ = false;
    } else if (bystander_->replies_waiting() > 0) {
      const std::string reply = bystander_->Next();
      CheckReply(reply, /*repeated=*/false, bystander_was_refused_);
      served_beside_ += reply.starts_with(':') ? 1 : 0;
    } else {
      return;
    }
    const std::string key = "{" + std::to_string(jobs_.size() - random_.Below(20)) + "}n";
    bystander_->Send({"DELIFEQ", key, "never-" + std::to_string(random_.Next())});
  }

  void CheckReply(const std::string& reply, bool repeated, bool& was_refused) const {
    if (!reply.starts_with('-')) return;
    const auto says = [&reply](std::string_view words) { return reply.find(words) != std::string::npos; };
    const bool barred = says("an earlier command of this connection") || says("it was left out");
    EXPECT_TRUE(says("is stopping") || (barred ? was_refused : repeated) || (has_transactions_ && says("the rest of")))
        << reply;
    was_refused = true;
  }

  SeededRandom random_{GetParam()};
  const bool has_transactions_ = GetParam() % 2 == 0;
  std::list<Job> jobs_;
  std::vector<Program> programs_;
  std::unique_ptr<PlainClient> bystander_;
  bool bystander_was_refused_ = false;
  size_t served_beside_ = 0;
};

TEST_P(GatewayLostCalls, NothingRunsTwiceOrInPartAndOnlyRepeatsAreRefused) {
  Run(60s);
  CheckData();
}

INSTANTIATE_TEST_SUITE_P(Seeds, GatewayLostCalls, testing::Values(1, 2, 3, 4, 5, 7, 20, 52));

}  // namespace
}  // namespace tercet::whole::gateway_lost_calls_test
