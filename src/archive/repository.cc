#include "archive/repository.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/format_version.h"
#include "store/content_hash.h"

namespace tercet::archive {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kClaimPrefix = "claimed-by-";
// One read has the head of nearly every object.
constexpr uint64_t kFirstReadBytes = 16 * kKiB;
constexpr uint64_t kMostHeadBytes = 1 * kGiB;
// One stream of S3 takes about as long for so many bytes as for a request with none.
constexpr uint64_t kWideRangeBytes = 2 * kMiB;
// Such a store sends the parts of one append side by side.
constexpr uint64_t kWideAppendBytes = 24 * kMiB;

// Every object but a deep file begins with this and an encoded struct.
struct Header {
  uint32_t checksum = 0;  // Of the rest of this, and the struct.
  uint32_t version = kFormatVersion;
  uint64_t cluster_id = 0;
  uint32_t path_checksum = 0;
  uint32_t content_bytes = 0;
};

uint32_t ChecksumOfHead(std::string_view head) { return Checksum(head.substr(sizeof(Header::checksum))); }

std::optional<std::vector<Record>> ParseSection(const Section& section, const Bytes& bytes) {
  std::vector<Record> records;
  for (size_t offset = 0; offset < bytes.size(); offset += records.back().bytes().size()) {
    Result<Record> record = Record::Parse(bytes, offset);
    const LogIndex after = records.empty() ? section.after : records.back().index();
    if (!record || record->shard() != section.shard || record->index() <= after || record->index() > section.end.index)
      return std::nullopt;
    records.push_back(std::move(*record));
  }
  return records;
}

std::vector<std::string> PathsIn(const std::string& folder, std::vector<std::string> leaves,
                                 bool (*wanted)(std::string_view)) {
  std::erase_if(leaves, std::not_fn(wanted));
  for (std::string& leaf : leaves) leaf.insert(0, folder + "/");
  return leaves;
}

}  // namespace

Result<std::shared_ptr<Repository>> Repository::Open(std::shared_ptr<ObjectStore> store, const std::string& name) {
  return Repository(store, name, {}).ReadLabel().map([&](const Label& label) {
    return std::make_shared<Repository>(std::move(store), name, label);
  });
}

Result<std::shared_ptr<Repository>> Repository::Claim(std::shared_ptr<ObjectStore> store, const std::string& name,
                                                      const Label& label) {
  auto place = Open(store, name);
  if (!place && place.error().code == Code::kNotFound) {
    const Repository fresh(store, name, label);
    place = fresh.CheckUnlabelled().and_then([&] { return fresh.WriteLabel(); }).and_then([&] {
      return Open(store, name);
    });
  }
  if (!place || (*place)->label().cluster_id == label.cluster_id) return place;
  return Fail(Code::kInvalid,
              fmt::format("{} holds the archive of cluster {:016x}, and this is cluster {:016x}: choose another place",
                          name, (*place)->label().cluster_id, label.cluster_id));
}

// Not every store can write on a condition. So each cluster leaves a claim, then looks for others' claims, and then for
// a label. A claim goes only after its label is there, so of two that overlap, at least one sees the other.
Result<> Repository::WriteLabel() const {
  const std::string own = fmt::format("{}{:016x}", kClaimPrefix, label_.cluster_id);
  const auto write = [&](const std::vector<std::string>& names) -> Result<> {
    const auto rival = std::ranges::find_if(names, [&own](const std::string& name) {
      return name.starts_with(kClaimPrefix) && name != own && !name.ends_with(".part");
    });
    if (rival != names.end()) {
      return Fail(
          Code::kInvalid,
          fmt::format("another cluster is claiming {}: choose another place. If its command was killed, delete {}",
                      name_, Describe(*rival)));
    }
    const Result<Label> found = ReadLabel();
    if (found || found.error().code != Code::kNotFound) return found.map([](const Label&) {});
    return Write(kLabelPath, Encode(label_));
  };
  const Result<> written = WriteName(own).and_then([this] { return store_->List(""); }).and_then(write);
  std::ignore = Remove(own);  // Beside a label it does no harm, and the same cluster may always try again.
  return written;
}

// Whatever can be read needs a snapshot or a base of the first shard, and each of those names its cluster.
Result<> Repository::CheckUnlabelled() const {
  for (const auto& [folder, wanted] :
       {std::pair(BasesFolder(0), &IsBaseName), std::pair(std::string(kSnapshotsFolder), &IsSnapshotId)}) {
    const auto leaves = store_->List(folder);
    if (!leaves) return Fail(leaves.error());
    const std::vector<std::string> paths = PathsIn(folder, *leaves, wanted);
    const Result<> own = paths.empty() ? Result<>() : CheckHead(paths.back());
    if (own) continue;
    if (!IsOfObject(own.error())) return Fail(own.error());
    return Fail(Code::kInvalid, fmt::format("{} is missing, and {}: put the label back, or choose another place",
                                            Describe(kLabelPath), own.error().message));
  }
  return {};
}

Result<Label> Repository::ReadLabel() const {
  const Result<Bytes> head = ReadHead(kLabelPath);
  if (!head && head.error().code == Code::kNotFound)
    return Fail(Code::kNotFound, fmt::format("{} holds no archive: {}", name_, head.error().message));
  if (!head) return Fail(head.error());
  Result<Label> label = Decode<Label>(*head);
  if (!label || label->shard_count == 0 || label->shard_count > kSlotCount) return Fail(Damaged(kLabelPath));
  return label;
}

Result<> Repository::CheckLabel() const {
  const Result<Label> found = ReadLabel();
  if (found == label_) return {};
  if (!found && found.error().code != Code::kNotFound) return Fail(found.error());
  return Fail(Code::kUnavailable,
              fmt::format("{} is {}. Every backup must see the same place as `tercet archive start`",
                          Describe(kLabelPath), found ? "not the one that the archive began with" : "missing"));
}

Error Repository::Forked(ShardId shard) const {
  return {Code::kCorrupt, fmt::format("{} is spoiled: it has two histories of shard {}, as when a copy of the cluster "
                                      "has written there, or the cluster went back to old disks",
                                      Describe(kLogFolder), shard)};
}

Result<> Repository::ForEach(size_t count, const std::function<Result<>(size_t)>& work, size_t most_at_once) const {
  std::atomic<size_t> next = 0;
  std::atomic<bool> failed = false;
  Result<> outcome;
  store_->SideBySide(std::min({count, store_->width(), most_at_once}), [&] {
    for (size_t i = next++; i < count && !failed; i = next++) {
      if (Result<> done = work(i); !done && !failed.exchange(true)) outcome = std::move(done);
    }
  });
  return outcome;
}

template <class Call>
auto Repository::Insisting(const Call& call) const -> decltype(call()) {
  for (int tries = 1; !abandoned_; ++tries) {
    auto result = call();
    if (result || !MayPass(result.error()) || !wait_ || !wait_(result.error(), tries)) return result;
  }
  return Fail(Code::kUnavailable, "the archive has been stopped");
}

Result<std::vector<std::string>> Repository::List(const std::string& folder) const {
  auto names = Insisting([&] { return store_->List(folder); });
  // A folder that is not mounted seems empty.
  return names && names->empty() ? CheckLabel().and_then([&] { return names; }) : names;
}

Result<std::string> Repository::Read(const std::string& path, uint64_t offset, uint64_t size) const {
  return Insisting([&] { return store_->Read(path, offset, size); }).map_error([&](const Error& error) {
    return error.code == Code::kNotFound ? Missing(path) : error;
  });
}

Result<Bytes> Repository::ReadExactly(const std::string& path, uint64_t offset, uint64_t size) const {
  Result<std::string> read = size == 0 ? "" : Read(path, offset, size);
  if (!read) return Fail(read.error());
  if (read->size() != size) return Fail(Damaged(path));
  return Bytes(std::move(*read));
}

Result<Bytes> Repository::ReadWide(const std::string& path, uint64_t offset, uint64_t size) const {
  if (store_->width() == 1 || size <= 2 * kWideRangeBytes) return ReadExactly(path, offset, size);
  std::string whole(size, '\0');
  const auto read = [&, into = whole.data()](size_t i) {
    const uint64_t start = i * kWideRangeBytes;
    return ReadExactly(path, offset + start, std::min(kWideRangeBytes, size - start)).map([&](const Bytes& range) {
      std::ranges::copy(range.view(), into + start);
    });
  };
  return ForEach((size + kWideRangeBytes - 1) / kWideRangeBytes, read).map([&] { return Bytes(std::move(whole)); });
}

Result<Bytes> Repository::ReadHead(const std::string& path) const {
  Result<std::string> bytes = Read(path, 0, kFirstReadBytes);
  if (!bytes) return Fail(bytes.error());
  if (bytes->size() < sizeof(Header)) return Fail(Damaged(path));
  const auto header = LoadRaw<Header>(bytes->data());
  const uint64_t size = sizeof(Header) + header.content_bytes;
  if (size > kMostHeadBytes) return Fail(Damaged(path));
  if (size > bytes->size()) bytes = Read(path, 0, size);
  if (!bytes) return Fail(bytes.error());
  if (bytes->size() < size || header.checksum != ChecksumOfHead(std::string_view(*bytes).substr(0, size)))
    return Fail(Damaged(path));
  if (header.version > kFormatVersion) return UnknownFormat(Describe(path), header.version, kFormatVersion);
  if (path != kLabelPath && header.cluster_id != label_.cluster_id) {
    return Fail(Code::kCorrupt, fmt::format("{} belongs to cluster {:016x}, and the archive to cluster {:016x}",
                                            Describe(path), header.cluster_id, label_.cluster_id));
  }
  if (header.path_checksum != Checksum(path))
    return Fail(Code::kCorrupt, Describe(path) + " was written under another name");
  return Bytes(std::move(*bytes)).Slice(sizeof(Header), header.content_bytes);
}

Result<> Repository::Write(const std::string& path, std::string_view content, std::span<const std::string> rest,
                           SentBytes* sent) const {
  std::string head(RawBytes(Header{.cluster_id = label_.cluster_id,
                                   .path_checksum = Checksum(path),
                                   .content_bytes = static_cast<uint32_t>(content.size())}));
  head += content;
  head.replace(0, sizeof(Header::checksum), RawBytes(ChecksumOfHead(head)));
  const auto writer = Create(path);
  if (!writer) return Fail(writer.error());
  (*writer)->CountIn(sent);
  const uint64_t gathered_bytes = store_->width() > 1 ? kWideAppendBytes : 0;
  std::string gathered = std::move(head);
  for (const std::string& bytes : rest) {
    if (gathered.size() >= gathered_bytes) {
      if (Result<> written = (*writer)->Append(gathered); !written) return written;
      gathered.clear();
    }
    gathered += bytes;
  }
  return (*writer)->Append(gathered).and_then([&] { return (*writer)->Finish(); });
}

bool Repository::Lacks(const std::string& path) const {
  const auto byte = Read(path, 0, 1);
  return !byte && byte.error().code == Code::kNotFound && CheckLabel();
}

Result<std::vector<std::string>> Repository::ListMissing(const std::string& folder) const {
  const auto marks = List(MarkOf(folder));
  const auto objects = marks.and_then([&](const auto&) { return List(folder); });
  if (!objects) return Fail(objects.error());
  std::vector<std::string> lone;
  std::ranges::set_difference(*marks, *objects, std::back_inserter(lone));
  std::vector<std::string> missing;
  const auto marked = [](std::string_view leaf) { return IsBaseName(leaf) || IsSnapshotId(leaf); };
  for (std::string& path : PathsIn(folder, std::move(lone), marked)) {
    // Both may have been deleted between the two listings.
    const auto mark = Read(MarkOf(path), 0, 1);
    if (!mark && mark.error().code != Code::kNotFound) return Fail(mark.error());
    if (mark) missing.push_back(std::move(path));
  }
  return missing;
}

Result<> Repository::WriteSnapshot(const std::string& id, const Snapshot& snapshot) const {
  return Write(SnapshotPath(id), Encode(snapshot));
}

Result<Repository::SnapshotIds> Repository::SortSnapshots(std::vector<TakenSnapshot> given) const {
  std::set<std::string> ids;
  for (const std::string& folder : {MarkOf(kSnapshotsFolder), std::string(kSnapshotsFolder)}) {
    const auto leaves = List(folder);
    if (!leaves) return Fail(leaves.error());
    for (const std::string& leaf : *leaves) {
      if (IsSnapshotId(leaf)) ids.insert(leaf);
      if (auto noted = ParseGivenName(leaf)) given.push_back(std::move(*noted));
    }
  }
  SnapshotIds sorted;
  for (const std::string& id : ids) {
    bool spare = false;
    if (!given.empty() && std::ranges::count(given, id, &TakenSnapshot::id) == 0) {
      const Result<Snapshot> snapshot = ReadSnapshotOrMark(id);
      if (!snapshot && !IsOfObject(snapshot.error())) return Fail(snapshot.error());
      spare = snapshot && snapshot->request != 0 &&
              std::ranges::count(given, snapshot->request, &TakenSnapshot::request) != 0;
    }
    (spare ? sorted.spare : sorted.wanted).push_back(id);
  }
  return sorted;
}

Result<Snapshot> Repository::ReadSnapshotOrMark(const std::string& id) const {
  Result<Snapshot> snapshot = ReadSnapshot(id);
  if (snapshot || !IsOfObject(snapshot.error())) return snapshot;
  Result<Snapshot> copy = ReadMark(id);
  return copy || !IsOfObject(copy.error()) ? std::move(copy) : std::move(snapshot);
}

Result<> Repository::WriteMark(const std::string& id, const Snapshot& snapshot) const {
  return Write(MarkOf(SnapshotPath(id)), Encode(snapshot));
}

Result<> Repository::RemoveWithMark(const std::string& path) const {
  return Remove(MarkOf(path)).and_then([&] { return Remove(path); });
}

Result<Snapshot> Repository::ReadSnapshotAt(const std::string& path) const {
  return ReadHead(path).and_then([&](const Bytes& head) -> Result<Snapshot> {
    Result<Snapshot> snapshot = Decode<Snapshot>(head);
    bool sound = snapshot && snapshot->shards.size() == label_.shard_count;
    for (ShardId shard = 0; sound && shard < label_.shard_count; ++shard)
      sound = snapshot->shards[shard].base.info.shard == shard;
    return sound ? std::move(snapshot) : Fail(Damaged(path));
  });
}

Result<> Repository::WriteBase(const Base& base) const { return Write(base.info.Path(), Encode(base)); }

Result<std::vector<std::string>> Repository::ListBases(ShardId shard) const {
  return List(BasesFolder(shard)).map([shard](std::vector<std::string> names) {
    return PathsIn(BasesFolder(shard), std::move(names), IsBaseName);
  });
}

Result<Base> Repository::ReadBase(const std::string& path) const {
  return ReadHead(path).and_then([&](const Bytes& head) -> Result<Base> {
    Result<Base> base = Decode<Base>(head);
    if (!base || base->info.Path() != path || !base->manifest.WellFormed()) return Fail(Damaged(path));
    return base;
  });
}

Result<std::vector<Base>> Repository::ReadBases(ShardId shard) const {
  const auto paths = ListBases(shard);
  if (!paths) return Fail(paths.error());
  std::vector<Base> bases;
  for (const std::string& path : *paths) {
    Result<Base> base = ReadBase(path);
    if (base) bases.push_back(std::move(*base));
    if (!base && base.error().code != Code::kNotFound) return Fail(base.error());
  }
  return bases;
}

Result<std::optional<Base>> Repository::LatestBase(ShardId shard,
                                                   const std::function<bool(const BaseInfo&)>& suits) const {
  auto paths = ListBases(shard);
  if (!paths) return Fail(paths.error());
  for (; !paths->empty(); paths->pop_back()) {
    Result<Base> base = ReadBase(paths->back());
    if (base && (!suits || suits(base->info))) return std::move(*base);
    if (!base && !IsOfObject(base.error())) return Fail(base.error());
  }
  return std::nullopt;
}

Result<> Repository::CheckFilesOf(const Base& base) const {
  if (base.files.empty()) return {};
  return List(FilesFolder(base.info.shard)).and_then([&](const std::vector<std::string>& leaves) -> Result<> {
    const std::vector<Ban> bans = Ban::AllIn(leaves);
    for (const ArchivedFile& file : base.files) {
      const std::string path = file.Path(base.info.shard);
      if (std::ranges::any_of(bans, [&file](const Ban& ban) { return ban.Covers(file.copied_for); }))
        return Fail(Code::kNotFound, Describe(path) + " goes with a snapshot that was deleted");
      if (!std::ranges::binary_search(leaves, path.substr(path.rfind('/') + 1))) return Fail(Missing(path));
    }
    return {};
  });
}

Result<> Repository::ReadFile(ShardId shard, const ArchivedFile& file,
                              const std::function<Result<>(std::string_view)>& take) const {
  const std::string path = file.Path(shard);
  ContentHash hash;
  for (bool more = true; more;) {
    const Result<std::string> bytes = Read(path, hash.bytes(), kFilePieceBytes);
    if (!bytes) return Fail(bytes.error());
    hash.Add(*bytes);
    if (hash.bytes() > file.info.bytes) break;
    if (Result<> taken = take(*bytes); !taken) return taken;
    more = bytes->size() == kFilePieceBytes;
  }
  if (hash.bytes() != file.info.bytes || hash.value() != file.info.hash) return Fail(Damaged(path));
  return {};
}

Result<> Repository::WriteLog(const LogName& name, const Contents& contents, std::span<const std::string> bodies,
                              SentBytes* sent) const {
  return Write(name.Path(), Encode(contents), bodies, sent).and_then([&] {
    if (sent != nullptr) ++*sent;  // The reply is a move too.
    return CheckLabel();
  });
}

Result<std::vector<Piece>> Repository::ReadContents(const LogName& name) const {
  const Result<Bytes> head = ReadHead(name.Path());
  if (!head) return Fail(head.error());
  const Result<Contents> contents = Decode<Contents>(*head);
  if (!contents) return Fail(Damaged(name.Path()));
  std::vector<Piece> pieces;
  uint64_t offset = sizeof(Header) + head->size();
  for (const Section& section : contents->sections) {
    pieces.push_back({name, offset, section});
    offset += section.bytes;
  }
  return pieces;
}

Result<std::vector<Record>> Repository::ReadRecords(const Piece& piece) const {
  return ReadRecords(std::span(&piece, 1)).map([](auto sections) { return std::move(sections.front()); });
}

Result<std::vector<std::vector<Record>>> Repository::ReadRecords(std::span<const Piece> pieces) const {
  const std::string path = pieces.front().object.Path();
  const uint64_t start = pieces.front().offset;
  const uint64_t size = pieces.back().offset + pieces.back().section.bytes - start;
  const Result<Bytes> bytes = ReadWide(path, start, size);
  if (!bytes) return Fail(bytes.error());
  std::vector<std::vector<Record>> sections;
  for (const Piece& piece : pieces) {
    auto records = ParseSection(piece.section, bytes->Slice(piece.offset - start, piece.section.bytes));
    if (!records) return Fail(Damaged(path));
    sections.push_back(std::move(*records));
  }
  return sections;
}

Result<> Repository::WriteReceipt(NodeId backup, const Receipt& receipt) const {
  return Write(fmt::format("{}/{:016x}", kReceiptsFolder, static_cast<uint64_t>(backup)), Encode(receipt));
}

Result<std::vector<std::string>> Repository::ListReceipts() const {
  return List(kReceiptsFolder).map([](std::vector<std::string> leaves) {
    return PathsIn(kReceiptsFolder, std::move(leaves),
                   [](std::string_view leaf) { return leaf.size() == 2 * sizeof(NodeId); });
  });
}

Result<std::vector<Receipt>> Repository::ReadReceipts() const {
  const auto paths = ListReceipts();
  if (!paths) return Fail(paths.error());
  std::vector<Receipt> receipts;
  Result<> outcome;
  const auto read = [this](const std::string& path) { return ReadHead(path).and_then(Decode<Receipt>); };
  ReadAhead(*paths, read, [&](const std::string&, const Result<Receipt>& receipt) {
    if (receipt) receipts.push_back(*receipt);
    if (!receipt && !IsOfObject(receipt.error())) outcome = Fail(receipt.error());
    return outcome.has_value();
  });
  return outcome.map([&receipts] { return std::move(receipts); });
}

Result<bool> Repository::WriteFence(const PromotionFence& fence) const {
  const std::string path = fence.Path();
  return ListFences().and_then([&](const auto& fences) -> Result<bool> {
    if (Contains(fences, path)) return false;
    return WriteName(path).and_then([this] { return CheckLabel(); }).map([] { return true; });
  });
}

// The path may lead to an empty mount point or to another archive, and may change between any two requests.
Result<std::vector<std::string>> Repository::ListFences() const {
  return CheckLabel().and_then([this] { return List(""); }).and_then([this](std::vector<std::string> names) {
    std::erase_if(names,
                  [](const std::string& name) { return !name.starts_with(kFencePrefix) || name.ends_with(".part"); });
    return CheckLabel().map([&names] { return std::move(names); });
  });
}

Result<std::vector<std::string>> Repository::ListMinutes() const {
  auto minutes = List(kLogFolder);
  if (minutes) std::erase_if(*minutes, [size = MinuteOf(0).size()](const auto& name) { return name.size() != size; });
  return minutes;
}

Result<std::vector<LogName>> Repository::ListLog(const std::string& minute) const {
  return List(fmt::format("{}/{}", kLogFolder, minute)).map([](const std::vector<std::string>& leaves) {
    std::vector<LogName> names;
    for (const std::string& leaf : leaves) {
      if (const std::optional<LogName> name = LogName::Parse(leaf)) names.push_back(*name);
    }
    return names;
  });
}

Result<> Repository::WalkLog(UnixMs from, Order order, const LogVisitor& visit,
                             const std::function<bool(const LogName&)>& known) const {
  const auto ordered = [order](auto names) {
    if (order == Order::kNewestFirst) std::ranges::reverse(names);
    return names;
  };
  const auto minutes = ListMinutes().map(ordered);
  if (!minutes) return Fail(minutes.error());
  const std::string first_minute = MinuteOf(from);
  for (const std::string& minute : *minutes) {
    if (minute < first_minute) continue;
    auto names = ListLog(minute).map(ordered);
    if (!names) return Fail(names.error());
    std::erase_if(*names, [&](const LogName& name) { return name.time < from || (known && known(name)); });
    const Result<bool> all = VisitLog(*names, visit);
    if (all != true) return all.map([](bool) {});
  }
  return {};
}

Result<bool> Repository::VisitLog(const std::vector<LogName>& names, const LogVisitor& visit) const {
  Result<> walked;
  const auto take = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
    if (!pieces && !IsOfObject(pieces.error())) walked = Fail(pieces.error());
    return walked && visit(name, pieces);
  };
  const bool all = ReadAhead(
      names, [this](const LogName& name) { return ReadContents(name); }, take);
  return walked.map([all] { return all; });
}

}  // namespace tercet::archive
