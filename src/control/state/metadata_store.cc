#include "control/state/metadata_store.h"

#include <algorithm>
#include <utility>

#include "control/state/records.h"

namespace tercet::control {
namespace {

constexpr size_t kTransactionsInFlight = 8;
constexpr Duration kAuditInterval = 2s;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

MetadataStore::MetadataStore(Runtime& runtime, Registry& registry, Registry::Expect election,
                             const std::vector<Registry::Item>& items, Task deposed)
    : runtime_(runtime),
      registry_(registry),
      election_(std::move(election)),
      deposed_(std::move(deposed)),
      pump_(runtime, [this] { Pump(); }),
      audit_(runtime, kAuditInterval, [this] { Audit(); }) {
  for (const Registry::Item& item : items) {
    entries_[item.key] = {.value = item.value, .revision = item.revision};
    if (!latest_ || item.revision > latest_->revision) latest_ = {item.key, item.revision};
  }
}

void MetadataStore::Put(const std::string& key, std::optional<std::string> value, Task stored) {
  Entry& entry = entries_[key];
  entry.value = std::move(value);
  entry.stored = std::move(stored);
  if (!std::exchange(entry.dirty, true) && !entry.in_flight) queue_.push_back(key);
  pump_.Request();
}

std::optional<std::string> MetadataStore::Get(const std::string& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? std::nullopt : found->second.value;
}

bool MetadataStore::Stored(const std::string& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() || (!found->second.dirty && !found->second.in_flight);
}

void MetadataStore::Pump() {
  waiting_since_ = idle() ? std::nullopt : std::optional(waiting_since_.value_or(runtime_.Now()));
  while (!in_doubt_ && !queue_.empty() && in_flight_ < kTransactionsInFlight) SendBatch();
  if (in_doubt_ && in_flight_ == 0 && !std::exchange(rereading_, true)) Reread();
}

void MetadataStore::SendBatch() {
  std::vector<Registry::Expect> expects = {election_};
  std::vector<Registry::Change> changes;
  std::vector<std::string> keys;
  // The election key takes one compare.
  const size_t limit = runtime_.Chaos("control.small_transaction") ? 1 : registry_.most_operations() - 1;
  for (; !queue_.empty() && keys.size() < limit; queue_.pop_front()) {
    const std::string& key = keys.emplace_back(std::move(queue_.front()));
    Entry& entry = entries_.at(key);
    entry.dirty = false;
    entry.in_flight = true;
    expects.push_back({key, entry.revision});
    changes.push_back({key, entry.value});
  }
  ++in_flight_;
  auto done = [this, keys = std::move(keys), seen = latest_ ? latest_->revision : 0](const Result<int64_t>& revision) {
    in_doubt_ |= revision && *revision <= seen;  // etcd has gone back.
    OnCommitted(keys, revision);
  };
  registry_.Commit(std::move(expects), std::move(changes), life_.Bind(std::move(done)));
}

void MetadataStore::OnCommitted(const std::vector<std::string>& keys, const Result<int64_t>& revision) {
  --in_flight_;
  pump_.Request();
  if (revision || revision.error().code == Code::kNoSpace) waiting_since_.reset();
  if (!revision) {
    // The keys stay in flight until Reconcile learns what became of them.
    runtime_.Count("control.commit_in_doubt");
    in_doubt_ = true;
    return;
  }
  for (const std::string& key : keys) {
    Entry& entry = entries_.at(key);
    entry.in_flight = false;
    // A value put since then says nothing of whether this write deleted the key; a wrong guess costs one Reread.
    entry.revision = entry.value || entry.dirty ? *revision : 0;
    latest_ = {key, entry.revision};
    if (entry.dirty) {
      queue_.push_back(key);
    } else {
      Settle(key);
    }
  }
}

void MetadataStore::Settle(const std::string& key) {
  const auto found = entries_.find(key);
  Task stored = std::exchange(found->second.stored, nullptr);
  if (!found->second.value) entries_.erase(found);
  if (stored) stored();
}

void MetadataStore::Audit() {
  if (!idle() || !latest_) return;
  registry_.Commit({election_, *latest_}, {}, life_.Bind([this, asked = *latest_](const Result<int64_t>& result) {
    const bool written_since = !idle() || !latest_ || latest_->revision != asked.revision;
    if (result || result.error().code != Code::kStale || written_since) return;
    in_doubt_ = true;
    pump_.Request();
  }));
}

void MetadataStore::Reread() {
  registry_.List("/tercet/", life_.Bind([this](const Result<std::vector<Registry::Item>>& items) {
    if (!items) {
      runtime_.After(kRetryDelay, life_.Bind([this] { Reread(); }));
      return;
    }
    const auto election = std::ranges::find(*items, election_.key, &Registry::Item::key);
    if (election == items->end() || election->value != election_.value) {
      runtime_.Post(life_.Bind([this] { std::exchange(deposed_, nullptr)(); }));
      return;
    }
    Reconcile(*items);
    // The pause keeps a write that always fails, as on a full etcd, from spinning.
    runtime_.After(kRetryDelay, life_.Bind([this] {
      in_doubt_ = rereading_ = false;
      Pump();
    }));
  }));
}

void MetadataStore::Reconcile(const std::vector<Registry::Item>& items) {
  std::vector<std::string> settled;
  latest_.reset();
  queue_.clear();
  for (auto& [key, entry] : entries_) {
    const auto item = std::ranges::lower_bound(items, key, {}, &Registry::Item::key);
    const bool present = item != items.end() && item->key == key;
    const bool pending = entry.dirty || entry.in_flight;
    entry.revision = present ? item->revision : 0;
    entry.in_flight = false;
    entry.dirty = present ? entry.value != item->value : entry.value.has_value();
    if (!latest_ || entry.revision > latest_->revision) latest_ = {key, entry.revision};
    if (entry.dirty) queue_.push_back(key);
    if (entry.dirty && !pending) runtime_.Count("control.etcd_key_restored");
    if (!entry.dirty && pending) settled.push_back(key);
  }
  if (!settled.empty()) waiting_since_.reset();
  for (const std::string& key : settled) {
    if (entries_.contains(key) && Stored(key)) Settle(key);
  }
}

}  // namespace tercet::control
