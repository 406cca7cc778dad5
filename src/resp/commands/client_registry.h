#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "resp/commands/client.h"

namespace tercet::resp {

// A value that one thread changes and any may read. It costs no more than a plain one.
template <class T>
class Published {
 public:
  Published() = default;
  explicit Published(T value) : value_(value) {}

  T get() const { return value_.load(std::memory_order_relaxed); }
  void Set(T value) { value_.store(value, std::memory_order_relaxed); }
  void Add(T amount) { Set(get() + amount); }

 private:
  std::atomic<T> value_{};
};

class ClientRegistry;
using Cards = std::multimap<uint64_t, Card*>;

// What other threads may know of a connection. At a node, the clients of a gateway share the card of their link.
class Card {
 public:
  struct Face {
    uint64_t id = 0;
    std::string address;
    std::string local_address;
    std::string name;
    std::string user;
    std::string library;
    std::string library_version;
    Protocol protocol = Protocol::kResp2;
    bool read_only = false;
    bool link = false;
  };

  Card() = default;
  ~Card() { Withdraw(); }

  // For the connection's own thread.

  void Enrol(ClientRegistry& roster, const Client& client, const Address& local);
  // From the process that had the connection before.
  void Inherit(std::optional<std::string> user, Duration age);
  // Withdraws it for a hand-over. It stays listed until it has arrived. False if it is killed, and so must not go.
  [[nodiscard]] bool Depart();
  void Withdraw();
  // The client has logged in, or has said something of itself.
  void Show(const Client& client);
  void OnCommand(const Command& command) {
    command_.Set(&command);
    commands_.Add(1);
  }
  void OnScan() { scans_.Add(1); }
  // `place` is in AllPrivileges.
  void OnSubcommand(size_t place) { privilege_.Set(place); }
  void set_in_multi(bool in_multi) { multi_began_.Set(in_multi ? commands_.get() : 0); }
  // Call it once a second.
  void Tick(size_t input_bytes, size_t output_bytes);
  // If so, the connection takes no more commands, and closes once it has answered those that it has.
  bool killed() const { return killed_.load(std::memory_order_relaxed); }
  // It has had a second for that.
  bool must_close() const { return ticks_since_kill_ > 1; }

  // For any thread.

  Face face() const;
  uint64_t age_seconds() const { return age_.get(); }
  // That of CLIENT INFO. Some libraries refuse it if it lacks a field of Redis 7.2, and some if it has another.
  std::string Line() const;
  // That of CLIENT LIST.
  std::string LineWithCounts() const;
  void Kill() { killed_ = true; }

 private:
  Published<const Command*> command_;
  Published<uint64_t> commands_;
  std::atomic<bool> killed_ = false;

  Published<uint64_t> scans_;
  Published<size_t> privilege_;
  Published<uint64_t> multi_began_;  // These two are values of `commands_`.
  Published<uint64_t> at_tick_;
  Published<uint64_t> age_;
  Published<uint64_t> idle_;
  Published<size_t> input_bytes_;
  Published<size_t> output_bytes_;
  uint32_t ticks_since_kill_ = 0;

  ClientRegistry* roster_ = nullptr;
  Cards::iterator place_;
  mutable std::mutex mutex_;
  Face face_;
};

// What one process of a gateway tells the others, since TLS connections stay with the process that accepted them.
struct RosterNote {
  struct Sketch {
    Card::Face face;
    uint64_t age_seconds = 0;
    std::string line;
  };

  std::vector<Sketch> connections;
  std::vector<std::string> to_kill;  // The id and the address of each.
  std::vector<std::string> arrived;  // Likewise, of those that were handed over to this process.
};

// The open connections of a process, for CLIENT LIST and CLIENT KILL. Any thread may use it.
//
// A connection is always in some process's roster: one that is handed over stays in the old until the new has it.
class ClientRegistry {
 public:
  // Visits its own in the order of their ids, and then asks of each of the other processes' whether it is to be killed.
  // No connection opens, closes or moves meanwhile.
  void ForEach(absl::FunctionRef<void(Card&)> visit, absl::FunctionRef<bool(const RosterNote::Sketch&)> kills);
  // How many of those are to be killed, and still open.
  size_t pending_kills();
  // Those are known as they were at this time or later. It is the end of time while there can be none.
  Published<Instant> known_as_of{Instant::max()};
  // Takes the notes of all other processes, and gives this one's.
  RosterNote Exchange(std::vector<RosterNote> others, bool shows_connections);

 private:
  friend class Card;

  std::mutex mutex_;
  Cards cards_;
  std::map<std::string, RosterNote::Sketch> elsewhere_;  // Keys are as in `to_kill`.
  std::map<std::string, RosterNote::Sketch> departed_;   // They have yet to arrive.
  std::set<std::string> arrived_;
  std::set<std::string> to_kill_;
};

}  // namespace tercet::resp
