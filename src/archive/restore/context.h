#pragma once

#include "archive/repository.h"
#include "archive/restore/owners.h"
#include "base/slot.h"
#include "store/file_store.h"

namespace tercet::restore {

using archive::MayPass;
using Notice = std::function<void(const std::string&)>;

// What the parts of one `tercet restore` share.
struct Context {
  Runtime& runtime;
  Owners& owners;
  std::shared_ptr<const archive::Repository> place;
  std::shared_ptr<FileStore> scratch;
  Notice notice;
  // A larger step of a follower goes in parts. With one more value, a request still fits a message.
  size_t most_step_bytes = kMaxRequestBytes - kMaxValueBytes;
};

// Runs `work` on a worker, and again each second for a minute while its error may pass.
template <class Work, class Done>
void Persist(const Context& context, const Lifetime& life, Pool pool, Work work, Done done, int tries = 0) {
  constexpr int kMostTries = 60;
  auto judge = [&context, &life, pool, work, done = std::move(done), tries](auto result) mutable {
    if (result || !MayPass(result.error()) || tries == kMostTries) return done(std::move(result));
    if (tries == 0) context.notice("Trying again: " + result.error().message);
    context.runtime.After(1s, life.Bind([&context, &life, pool, work, done = std::move(done), tries]() mutable {
      Persist(context, life, pool, std::move(work), std::move(done), tries + 1);
    }));
  };
  context.runtime.Compute(pool, std::move(work), life.Bind(std::move(judge)));
}

// The shards of a cluster of `theirs` that share slots with this one of a cluster of `ours`.
struct Counterparts {
  Counterparts(ShardId shard, size_t ours, size_t theirs)
      : first(ShardOf(static_cast<Slot>(FirstSlotOf(shard, ours)), theirs)),
        end(first + std::max<size_t>(theirs / ours, 1)) {}

  ShardId first;
  size_t end;
};

}  // namespace tercet::restore
