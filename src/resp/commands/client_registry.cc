#include "resp/commands/client_registry.h"

#include <fmt/core.h>

#include <utility>

#include "resp/commands/privileges.h"

namespace tercet::resp {
namespace {

// A user's name may hold what would end its field or its line.
std::string AsField(std::string_view text) {
  std::string field;
  for (const char c : text) {
    const auto byte = static_cast<unsigned char>(c);
    field += byte <= ' ' || byte == 0x7f || c == '=' || c == '\\' ? fmt::format("\\x{:02x}", byte) : std::string(1, c);
  }
  return field;
}

// A process that took nothing over counts its ids anew.
std::string KeyOf(const Card::Face& face) { return fmt::format("{} {}", face.id, face.address); }

RosterNote::Sketch SketchOf(const Card& card) { return {card.face(), card.age_seconds(), card.LineWithCounts()}; }

}  // namespace

void ClientRegistry::ForEach(absl::FunctionRef<void(Card&)> visit,
                             absl::FunctionRef<bool(const RosterNote::Sketch&)> kills) {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, card] : cards_) {
    if (!card->killed()) visit(*card);
  }
  for (const auto& [key, sketch] : elsewhere_) {
    if (!to_kill_.contains(key) && kills(sketch)) to_kill_.insert(key);
  }
}

size_t ClientRegistry::pending_kills() {
  const std::lock_guard lock(mutex_);
  return to_kill_.size();
}

RosterNote ClientRegistry::Exchange(std::vector<RosterNote> others, bool shows_connections) {
  const std::lock_guard lock(mutex_);
  RosterNote own;
  if (others.empty()) {
    departed_.clear();
    arrived_.clear();
    if (elsewhere_.empty() && !shows_connections) return own;
  }
  elsewhere_.clear();
  std::set<std::string> doomed = to_kill_;  // One may have moved here since.
  for (RosterNote& note : others) {
    doomed.insert(note.to_kill.begin(), note.to_kill.end());
    for (const std::string& key : note.arrived) departed_.erase(key);
    for (RosterNote::Sketch& sketch : note.connections) {
      std::string key = KeyOf(sketch.face);
      if (!arrived_.contains(key)) elsewhere_.emplace(std::move(key), std::move(sketch));
    }
  }
  for (const auto& [key, sketch] : departed_) {
    elsewhere_.emplace(key, sketch);
    own.connections.push_back(sketch);
  }
  for (const auto& [id, card] : cards_) {
    const std::string key = KeyOf(card->face());
    elsewhere_.erase(key);
    if (doomed.contains(key)) card->Kill();
    if (shows_connections && !card->killed()) own.connections.push_back(SketchOf(*card));
  }
  own.arrived.assign(arrived_.begin(), arrived_.end());
  std::erase_if(to_kill_, [this](const std::string& key) { return !elsewhere_.contains(key); });
  own.to_kill.assign(to_kill_.begin(), to_kill_.end());
  return own;
}

void Card::Enrol(ClientRegistry& roster, const Client& client, const Address& local) {
  face_ = {.id = client.id,
           .address = ToString(client.address),
           .local_address = ToString(local),
           .library = client.via_gateway ? "tercet-gateway" : "",
           .link = client.via_gateway};
  age_.Set(0);
  Show(client);
  roster_ = &roster;
  const std::lock_guard lock(roster.mutex_);
  place_ = roster.cards_.emplace(client.id, this);
}

void Card::Inherit(std::optional<std::string> user, Duration age) {
  age_.Set(static_cast<uint64_t>(age / 1s));
  if (user) {
    const std::lock_guard lock(mutex_);
    face_.user = std::move(*user);
  }
  const std::string key = KeyOf(face());
  const std::lock_guard lock(roster_->mutex_);
  roster_->elsewhere_.erase(key);
  if (roster_->departed_.erase(key) == 0) roster_->arrived_.insert(key);
  if (roster_->to_kill_.contains(key)) Kill();
}

bool Card::Depart() {
  const RosterNote::Sketch sketch = SketchOf(*this);
  const std::string key = KeyOf(sketch.face);
  ClientRegistry& roster = *roster_;
  const std::lock_guard lock(roster.mutex_);
  if (killed()) return false;
  roster.arrived_.erase(key);
  roster.elsewhere_[key] = roster.departed_[key] = sketch;
  roster.cards_.erase(place_);
  roster_ = nullptr;
  return true;
}

void Card::Withdraw() {
  if (ClientRegistry* roster = std::exchange(roster_, nullptr)) {
    const std::lock_guard lock(roster->mutex_);
    roster->cards_.erase(place_);
  }
}

void Card::Show(const Client& client) {
  const std::lock_guard lock(mutex_);
  face_.user = client.permit ? client.permit->user() : client.login.user;
  if (face_.link) return;
  face_.name = client.name;
  face_.library = client.library;
  face_.library_version = client.library_version;
  face_.protocol = client.protocol;
  face_.read_only = client.read_mode.from_backup;
}

void Card::Tick(size_t input_bytes, size_t output_bytes) {
  age_.Add(1);
  idle_.Set(at_tick_.get() == commands_.get() ? idle_.get() + 1 : 0);
  at_tick_.Set(commands_.get());
  input_bytes_.Set(input_bytes);
  output_bytes_.Set(output_bytes);
  ticks_since_kill_ += killed() ? 1 : 0;
}

Card::Face Card::face() const {
  const std::lock_guard lock(mutex_);
  return face_;
}

std::string Card::Line() const {
  const Face now = face();
  const uint64_t multi_began = multi_began_.get();
  const uint64_t commands = commands_.get();
  const Command* command = command_.get();
  const CommandPrivilege& privilege = AllPrivileges()[privilege_.get()];
  std::string_view latest = command != nullptr ? command->name : "NULL";
  if (privilege.command == command) latest = privilege.name;
  const std::string flags = fmt::format("{}{}", multi_began != 0 ? "x" : "", now.read_only ? "r" : "");
  return fmt::format(
      "id={} addr={} laddr={} fd=-1 age={} idle={} name={} flags={} db=0 sub=0 psub=0 ssub=0 multi={} qbuf={} "
      "qbuf-free=0 argv-mem=0 multi-mem=0 obl=0 oll=0 omem={} tot-mem={} events=r cmd={} user={} redir=-1 resp={} "
      "lib-name={} lib-ver={}",
      now.id, now.address, now.local_address, age_.get(), at_tick_.get() == commands ? idle_.get() : 0, now.name,
      flags.empty() ? "N" : flags, multi_began != 0 ? static_cast<int64_t>(commands - multi_began) : -1,
      input_bytes_.get(), output_bytes_.get(), input_bytes_.get() + output_bytes_.get(), latest, AsField(now.user),
      static_cast<int>(now.protocol), now.library, now.library_version);
}

std::string Card::LineWithCounts() const {
  return fmt::format("{} tot-cmds={} tot-scans={}", Line(), commands_.get(), scans_.get());
}

}  // namespace tercet::resp
