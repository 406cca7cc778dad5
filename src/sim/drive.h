#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "runtime/disk.h"
#include "sim/content.h"
#include "sim/random.h"

namespace tercet::sim {

// A copy of everything that reads of a drive would see.
struct DiskImage {
  std::set<std::string> folders;
  std::map<std::string, std::string> files;
};

// Each `_one_in` is the odds of a failure for one call: 0 is never, and 1 is always.
struct DiskFaults {
  uint64_t capacity_bytes = 1024 * kGiB;
  Duration delay{};        // Added to the time that offloaded work takes, for each sync and once if it reads or writes.
  bool hung = false;       // Offloaded work that syncs does not end.
  bool read_only = false;  // Every change and sync fails.
  bool open_fails = false;  // As when the process has no descriptor left.
  uint64_t sync_fails_one_in = 0;
  bool failed_sync_says_full = false;  // As on a thin volume. It does on a full disk too.
  uint64_t write_fails_one_in = 0;     // A failed write may have written a part.
  uint64_t read_fails_one_in = 0;
  uint64_t remove_fails_one_in = 0;
  bool no_inodes = false;   // No file can be made, however many bytes are free.
  bool no_journal = false;  // A sync of a folder never writes a name that a failed one has tried to.
  bool no_direct_writes = false;
  std::string unopenable;        // The path of a file that gives an error whenever it is opened.
  std::string unreadable;        // Reads fail in the files whose paths start with this,
  uint64_t unreadable_from = 0;  // if they reach beyond this offset.
  uint64_t uncached_one_in = 4;  // How often ReadCached says kWouldBlock.
};

// A file system in memory that knows what would survive a power cut. It must outlive its open files.
class Drive final : public Disk {
 public:
  explicit Drive(uint64_t seed) : random_(seed) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override;
  Result<> Remove(const std::string& path) override;
  Result<> Rename(const std::string& from, const std::string& to) override;
  Result<> MakeFolder(const std::string& path) override;
  Result<> SyncFolder(const std::string& path) override;
  Result<std::vector<std::string>> List(const std::string& path) override;
  Result<DiskSpace> Space() override;

  // `sink` gets each write to any file once a sync has made it durable.
  void WatchSyncs(WriteSink sink) { on_durable_ = std::move(sink); }
  // `sink` gets the path of each file that is opened and each folder that is listed.
  void WatchRequests(std::function<void(const std::string&)> sink) { on_request_ = std::move(sink); }
  DiskFaults& faults() { return faults_; }
  // Those that processes have made on their event loops. ProcessDisk counts them.
  uint64_t& loop_syncs() { return loop_syncs_; }
  uint64_t used_bytes() const { return used_bytes_; }
  // How much of the file WriteBack has been asked for.
  uint64_t WrittenBack(const std::string& path) const { return names_.at(path)->written_back; }
  // The paths of all files, sorted.
  std::vector<std::string> Files() const;
  // Flips one bit of the byte at `offset`, or of a random byte. Returns whether there was such a byte.
  bool Damage(const std::string& path, uint64_t offset);
  bool Damage(const std::string& path);
  // Damage that reads meet only after DropCache, an uncached open or a loss of power.
  void DamageBehindCache(const std::string& path, uint64_t offset) { names_.at(path)->hidden_damage = offset; }
  // A hard link from outside the data folder. The result shows what the file holds at any later time.
  std::shared_ptr<const Content> Link(const std::string& path);

  // Use these only while no process runs. Host::CutPower calls LosePower.
  void LosePower();
  void Wipe() { Restore({}); }
  DiskImage Save() const;
  void Restore(const DiskImage& image);

 private:
  class Handle;
  struct Inode {
    Content content;
    bool linked = true;
    uint64_t outside_links = 0;
    uint64_t written_back = 0;
    std::optional<uint64_t> hidden_damage;
    uint64_t handles = 0;
    uint64_t counted_bytes = 0;  // Its part of used_bytes().

    void ShowDamage();
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;
  // A creation has no `from`, and a removal no `to`.
  struct NameChange {
    std::string from;
    std::string to;
    std::shared_ptr<Inode> inode;
    bool tried = false;  // By a sync that failed. The folder then passes for clean until it changes again.
  };

  bool Strikes(uint64_t one_in) { return one_in != 0 && random_.OneIn(one_in); }
  bool HasFolder(const std::string& path) const { return path.empty() || folders_.contains(path); }
  uint64_t FreeBytes() const;
  // A file takes room for as long as it has a name or is open.
  void Recount(Inode& inode);
  Result<> SyncFailure();
  void Unlink(Names::iterator name);
  void MakeDurable(const NameChange& change);
  void ShowDurableNames();

  Random random_;
  DiskFaults faults_;
  WriteSink on_durable_;
  std::function<void(const std::string&)> on_request_;
  std::set<std::string> folders_;
  Names names_;
  Names durable_names_;
  std::vector<NameChange> unsynced_names_;
  uint64_t used_bytes_ = 0;
  uint64_t loop_syncs_ = 0;
};

}  // namespace tercet::sim
