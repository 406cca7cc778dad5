#include "sim/drive.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace tercet::sim {
namespace {

// Drops empty and "." parts, so that the data folder itself is "".
std::string Normalize(std::string_view path) {
  std::string normal;
  while (!path.empty()) {
    const std::string_view part = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(path.size(), part.size() + 1));
    if (part.empty() || part == ".") continue;
    if (!normal.empty()) normal += '/';
    normal += part;
  }
  return normal;
}

std::string FolderOf(const std::string& path) {
  const size_t slash = path.rfind('/');
  return path.substr(0, slash == std::string::npos ? 0 : slash);
}

auto Missing(const std::string& path) { return Fail(Code::kNotFound, path + ": no such file or folder"); }

auto Full() { return Fail(Code::kNoSpace, "no space left on the disk"); }

}  // namespace

class Drive::Handle final : public File {
 public:
  Handle(Drive& drive, std::shared_ptr<Inode> inode, std::string path, OpenMode mode)
      : drive_(drive), inode_(std::move(inode)), path_(std::move(path)), mode_(mode) {
    ++inode_->handles;
  }
  ~Handle() override {
    --inode_->handles;
    drive_.Recount(*inode_);
  }

  Result<> Read(uint64_t offset, std::span<char> into) override {
    if (Misaligned(offset, {into.data(), into.size()})) return Fail(Code::kIo, "misaligned direct read");
    if (into.empty()) return {};
    if (drive_.Strikes(drive_.faults_.read_fails_one_in)) return Fail(Code::kIo, "simulated read error");
    const DiskFaults& faults = drive_.faults_;
    if (!faults.unreadable.empty() && path_.starts_with(faults.unreadable) &&
        offset + into.size() > faults.unreadable_from) {
      return Fail(Code::kIo, "simulated read error");
    }
    if (offset > size() || into.size() > size() - offset) return Fail(Code::kCorrupt, "the file is too short");
    const std::optional<uint64_t> hidden = inode_->hidden_damage;
    if (mode_ == OpenMode::kUncached && hidden >= offset && hidden < offset + into.size()) inode_->ShowDamage();
    std::memcpy(into.data(), inode_->content.bytes().data() + offset, into.size());
    return {};
  }

  Result<> ReadCached(uint64_t offset, std::span<char> into) override {
    if (drive_.Strikes(drive_.faults_.uncached_one_in)) return Fail(Code::kWouldBlock, "not cached");
    return Read(offset, into);
  }

  void DropCache() override { inode_->ShowDamage(); }

  Result<> Write(uint64_t offset, std::string_view bytes) override {
    if (OnlyReads(mode_)) return Fail(Code::kIo, "the file is open for reading only");
    if (Misaligned(offset, bytes)) return Fail(Code::kIo, "misaligned direct write");
    const uint64_t limit = size() + drive_.FreeBytes();
    if (offset + bytes.size() > limit) {
      if (offset < limit) PutPart(offset, bytes.substr(0, limit - offset));
      return Full();
    }
    if (drive_.Strikes(drive_.faults_.write_fails_one_in)) {
      PutPart(offset, bytes.substr(0, drive_.random_.Below(bytes.size() + 1)));
      return Fail(Code::kIo, "simulated write error");
    }
    Put(offset, bytes);
    return {};
  }

  Result<> WriteBack(uint64_t end) override {
    inode_->written_back = std::min(end, size());
    return ReachDevice();
  }

  Result<> Truncate(uint64_t bytes) override {
    if (drive_.Strikes(drive_.faults_.write_fails_one_in)) return Fail(Code::kIo, "simulated write error");
    inode_->content.Truncate(bytes);
    drive_.Recount(*inode_);
    return {};
  }

  Result<> Allocate(uint64_t bytes) override {
    if (bytes <= size()) return {};
    if (bytes - size() > drive_.FreeBytes()) return Full();
    Put(size(), std::string(bytes - size(), '\0'));
    return {};
  }

  Result<> Sync() override {
    return ReachDevice().map([this] { inode_->content.Sync(drive_.on_durable_); });
  }

  Result<uint64_t> Size() override { return size(); }
  Result<uint64_t> Links() override { return inode_->outside_links + (inode_->linked ? 1 : 0); }

 private:
  uint64_t size() const { return inode_->content.bytes().size(); }

  Result<> ReachDevice() {
    if (!drive_.Strikes(drive_.faults_.sync_fails_one_in)) return {};
    inode_->content.FailSync();
    return drive_.SyncFailure();
  }

  bool Misaligned(uint64_t offset, std::string_view buffer) const {
    return mode_ == OpenMode::kDirect &&
           (offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % kDiskBlockBytes != 0;
  }

  // A direct write can't stop within a sector.
  void PutPart(uint64_t offset, std::string_view bytes) {
    if (mode_ == OpenMode::kDirect) bytes.remove_suffix(bytes.size() % kDiskSectorBytes);
    Put(offset, bytes);
  }

  void Put(uint64_t offset, std::string_view bytes) {
    inode_->content.Write(offset, bytes);
    drive_.Recount(*inode_);
  }

  Drive& drive_;
  std::shared_ptr<Inode> inode_;
  std::string path_;  // When it was opened.
  OpenMode mode_;
};

Result<std::unique_ptr<File>> Drive::Open(const std::string& path, OpenMode mode) {
  if (on_request_) on_request_(path);
  if (faults_.open_fails) return Fail(Code::kOverloaded, "too many open files");
  if (faults_.no_direct_writes && mode == OpenMode::kDirect) return Fail(Code::kIo, "there is no direct I/O");
  const std::string name = Normalize(path);
  if (faults_.unopenable == name && !name.empty()) return Fail(Code::kIo, "simulated open error");
  auto found = names_.find(name);
  if (found == names_.end()) {
    if (HasFolder(name)) return Fail(Code::kIo, path + " is a folder");
    if (OnlyReads(mode) || !HasFolder(FolderOf(name))) return Missing(path);
    if (FreeBytes() == 0 || faults_.no_inodes) return Full();
    found = names_.emplace(name, std::make_shared<Inode>()).first;
    unsynced_names_.push_back({"", name, found->second});
  }
  return std::make_unique<Handle>(*this, found->second, name, mode);
}

Result<> Drive::Remove(const std::string& path) {
  const std::string name = Normalize(path);
  const auto found = names_.find(name);
  if (found == names_.end()) return HasFolder(name) ? Fail(Code::kIo, path + " is a folder") : Missing(path);
  if (Strikes(faults_.remove_fails_one_in)) return Fail(Code::kIo, "simulated removal error");
  unsynced_names_.push_back({name, "", found->second});
  Unlink(found);
  return {};
}

Result<> Drive::Rename(const std::string& from, const std::string& to) {
  const std::string old_name = Normalize(from);
  const std::string new_name = Normalize(to);
  if (!names_.contains(old_name)) return Missing(from);
  if (!HasFolder(FolderOf(new_name))) return Missing(to);
  if (old_name == new_name) return {};
  // A new name can need a new block of the folder.
  if (FreeBytes() == 0 && !names_.contains(new_name)) return Full();
  if (const auto replaced = names_.find(new_name); replaced != names_.end()) Unlink(replaced);
  auto entry = names_.extract(old_name);
  unsynced_names_.push_back({old_name, new_name, entry.mapped()});
  entry.key() = new_name;
  names_.insert(std::move(entry));
  return {};
}

Result<> Drive::MakeFolder(const std::string& path) {
  for (std::string name = Normalize(path); !name.empty(); name = FolderOf(name)) {
    if (!HasFolder(name) && (FreeBytes() == 0 || faults_.no_inodes)) return Full();
    folders_.insert(name);
  }
  return {};
}

Result<> Drive::SyncFolder(const std::string& path) {
  const std::string folder = Normalize(path);
  if (!HasFolder(folder)) return Missing(path);
  const auto inside = [&folder](const std::string& name) { return !name.empty() && FolderOf(name) == folder; };
  // A file that moved between folders takes all its changes along, or it would end up with two names.
  std::set<const Inode*> touched;
  bool dirty = false;
  for (NameChange& change : unsynced_names_) {
    if (!inside(change.from) && !inside(change.to)) continue;
    if (!change.tried || !faults_.no_journal) touched.insert(change.inode.get());
    dirty |= !std::exchange(change.tried, true);
  }
  if (Strikes(faults_.sync_fails_one_in)) return SyncFailure();
  if (!dirty) return {};
  const auto is_touched = [&touched](const NameChange& change) { return touched.contains(change.inode.get()); };
  for (const NameChange& change : unsynced_names_) {
    if (is_touched(change)) MakeDurable(change);
  }
  std::erase_if(unsynced_names_, is_touched);
  return {};
}

Result<std::vector<std::string>> Drive::List(const std::string& path) {
  if (on_request_) on_request_(path);
  const std::string folder = Normalize(path);
  if (!HasFolder(folder)) return Missing(path);
  std::vector<std::string> listed;
  const auto consider = [&](const std::string& name) {
    if (FolderOf(name) == folder) listed.push_back(name.substr(folder.empty() ? 0 : folder.size() + 1));
  };
  for (const auto& [name, inode] : names_) consider(name);
  for (const std::string& name : folders_) consider(name);
  std::ranges::sort(listed);
  return listed;
}

Result<DiskSpace> Drive::Space() { return DiskSpace{faults_.capacity_bytes, FreeBytes()}; }

std::vector<std::string> Drive::Files() const {
  std::vector<std::string> paths;
  paths.reserve(names_.size());
  for (const auto& [name, inode] : names_) paths.push_back(name);
  return paths;
}

bool Drive::Damage(const std::string& path, uint64_t offset) {
  const auto found = names_.find(Normalize(path));
  if (found == names_.end() || offset >= found->second->content.bytes().size()) return false;
  found->second->content.FlipBit(offset, static_cast<unsigned>(random_.Below(8)));
  return true;
}

bool Drive::Damage(const std::string& path) {
  const auto found = names_.find(Normalize(path));
  if (found == names_.end() || found->second->content.bytes().empty()) return false;
  return Damage(path, random_.Below(found->second->content.bytes().size()));
}

void Drive::Inode::ShowDamage() {
  if (const auto offset = std::exchange(hidden_damage, std::nullopt); offset && *offset < content.bytes().size())
    content.FlipBit(*offset, 0);
}

void Drive::LosePower() {
  const bool in_order = random_.OneIn(2);
  const size_t kept = random_.Below(unsynced_names_.size() + 1);
  for (size_t i = 0; i < unsynced_names_.size(); ++i) {
    if (in_order ? i < kept : random_.OneIn(2)) MakeDurable(unsynced_names_[i]);
  }
  for (auto& [name, inode] : durable_names_) {
    inode->ShowDamage();
    inode->content.LosePower(random_);
    // One file can come back under two names; from here on they are two files.
    if (inode.use_count() == 1) continue;
    inode = std::make_shared<Inode>(*inode);
    inode->handles = inode->counted_bytes = 0;
  }
  ShowDurableNames();
}

DiskImage Drive::Save() const {
  DiskImage image{folders_, {}};
  for (const auto& [name, inode] : names_) image.files.emplace(name, inode->content.bytes());
  return image;
}

void Drive::Restore(const DiskImage& image) {
  folders_ = image.folders;
  durable_names_.clear();
  for (const auto& [name, bytes] : image.files) {
    durable_names_.emplace(name, std::make_shared<Inode>(Inode{Content(bytes)}));
  }
  ShowDurableNames();
}

std::shared_ptr<const Content> Drive::Link(const std::string& path) {
  const std::shared_ptr<Inode>& inode = names_.at(path);
  ++inode->outside_links;
  return {inode, &inode->content};
}

uint64_t Drive::FreeBytes() const { return faults_.capacity_bytes - std::min(faults_.capacity_bytes, used_bytes_); }

void Drive::Recount(Inode& inode) {
  const uint64_t bytes = inode.linked || inode.handles > 0 ? inode.content.bytes().size() : 0;
  used_bytes_ += bytes - std::exchange(inode.counted_bytes, bytes);
}

// A file system that places its blocks late, or lies on a thin volume, may find only now that it is full.
Result<> Drive::SyncFailure() {
  return faults_.failed_sync_says_full || FreeBytes() == 0 ? Full() : Fail(Code::kIo, "simulated sync error");
}

void Drive::Unlink(Names::iterator name) {
  name->second->linked = false;
  Recount(*name->second);
  names_.erase(name);
}

void Drive::MakeDurable(const NameChange& change) {
  const auto old_name = durable_names_.find(change.from);
  if (old_name != durable_names_.end() && old_name->second == change.inode) durable_names_.erase(old_name);
  if (!change.to.empty()) durable_names_[change.to] = change.inode;
}

void Drive::ShowDurableNames() {
  while (!names_.empty()) Unlink(names_.begin());
  unsynced_names_.clear();
  names_ = durable_names_;
  for (const auto& [name, inode] : names_) {
    inode->linked = true;
    Recount(*inode);
  }
}

}  // namespace tercet::sim
