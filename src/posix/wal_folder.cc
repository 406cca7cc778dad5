#include "posix/wal_folder.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <cstdio>
#include <filesystem>
#include <future>
#include <optional>
#include <random>

#include "posix/birth.h"
#include "posix/data_folder.h"
#include "posix/fd.h"
#include "posix/threads.h"
#include "posix/whole_file.h"
#include "runtime/move_note.h"

namespace tercet::posix {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLog = "log";
constexpr const char* kPair = "pair";
constexpr const char* kUsedBy = "used-by";
// In the data folder. It is the future `log` during a move, and the former one just after it.
constexpr const char* kMoving = kMoveNote;
// The same note, until the other folder has its `pair`. Nothing has been copied by then, so no purge waits for it.
constexpr const char* kPairing = "log.pairing";
constexpr std::string_view kMagic = "tercet pair ";

struct Note {
  std::string id;
  std::string other_path;
};

// Nothing if there is no such file.
Result<std::optional<Note>> ReadNote(const fs::path& path) {
  std::error_code error;
  const fs::file_type type = fs::status(path, error).type();
  if (type == fs::file_type::not_found || type == fs::file_type::directory) return std::nullopt;
  return ReadWholeFile(path).map([](const std::string& text) -> std::optional<Note> {
    const size_t end = text.find('\n');
    if (!text.starts_with(kMagic) || end == std::string::npos) return std::nullopt;
    return Note{text.substr(0, end), text.substr(end + 1, text.find('\n', end + 1) - end - 1)};
  });
}

fs::path In(const LockedFolder& folder, const fs::path& name) { return folder.pinned().path() / name; }

Result<> WriteNote(LockedFolder& folder, const char* name, const std::string& id, const fs::path& other) {
  std::error_code error;
  const std::string text = fmt::format("{}\n{}\n", id, fs::absolute(other, error).native());
  return ReplaceFile(In(folder, name), text, 0600)
      .map_error([&folder](Error error) { return folder.pinned().Named(std::move(error)); })
      .and_then([&folder] { return folder.SyncFolder("."); });
}

Result<> RemoveAll(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? Fail(SystemError(error.value(), "can't remove", path.native())) : Result<>();
}

bool Holds(const fs::path& outer, const fs::path& inner) {
  std::error_code error;
  const fs::path way = fs::relative(inner, outer, error);
  return !way.empty() && *way.begin() != "..";
}

bool SameFolder(const fs::path& one, const fs::path& other) {
  std::error_code error;
  return fs::equivalent(one, other, error);
}

Result<> DropCopies(LockedFolder& wal) {
  return RemoveAll(In(wal, kLog))
      .and_then([&wal] { return wal.SyncFolder("."); })
      .and_then([&] { return RemoveAll(In(wal, kPair)); })
      .and_then([&wal] { return wal.SyncFolder("."); });
}

// Returns whether the copies are gone. A folder with no `pair` may only be unmounted. One that names another data
// folder, or that a node has run on, may hold more than copies.
bool DropAbandonedMove(const fs::path& data_path, const Note& move) {
  const fs::path target = move.other_path;
  const std::optional<Note> theirs = ReadNote(target / kPair).value_or(std::nullopt);
  if (!theirs || theirs->id != move.id) return theirs.has_value();
  std::error_code error;
  if (!SameFolder(theirs->other_path, data_path) || fs::exists(target / kUsedBy, error) ||
      fs::exists(target / "node", error))
    return false;
  const auto wal = OpenDataFolder(target, kWalFolder);
  return wal && DropCopies(**wal);
}

// Returns how many notes are left.
size_t DropAbandonedMoves(const fs::path& data_path) {
  size_t left = 0;
  for (const std::string& name : OpenSharedFolder(data_path)->List(".").value_or(std::vector<std::string>())) {
    const auto move = name.starts_with(kMoveNote) ? ReadNote(data_path / name).value_or(std::nullopt) : std::nullopt;
    if (move && !(DropAbandonedMove(data_path, *move) && RemoveAll(data_path / name))) ++left;
  }
  return left;
}

// The other folder's device may be why the move was given up, so nothing waits long for it.
void KeepDroppingAbandonedMoves(const LockedFolder& data) {
  std::promise<void> tried;
  const std::future<void> first_try = tried.get_future();
  auto thread =
      StartThread("tercet-old-wal", [folder = PinnedFolder(data.pinned().path()), tried = std::move(tried)]() mutable {
        const fs::path data_path = folder.path();
        size_t left = DropAbandonedMoves(data_path);
        tried.set_value();
        for (; left > 0; left = DropAbandonedMoves(data_path)) std::this_thread::sleep_for(2s);
      });
  if (!thread) return;
  thread->detach();
  first_try.wait_for(2s);
}

class Pairing {
 public:
  Pairing(LockedFolder& data, fs::path wal_path)
      : data_(data), data_path_(data.pinned().name()), wal_path_(std::move(wal_path)) {}

  Result<std::unique_ptr<LockedFolder>> Open() {
    const auto misplaced = ReadNote(In(data_, kPair));
    const auto ours = misplaced.and_then([this](const auto&) { return ReadNote(In(data_, kLog)); });
    if (!ours) return Fail(ours.error());
    if (*misplaced) {
      return Refuse("{} is no data folder: it holds the log of {}. Give that one to --data, and this one to --wal-dir",
                    data_path_.native(), (*misplaced)->other_path);
    }
    if (wal_path_.empty()) {
      if (!*ours) return nullptr;
      return Refuse("the data folder {} keeps its log in {}; give that folder to --wal-dir", data_path_.native(),
                    (*ours)->other_path);
    }
    if (Holds(data_path_, wal_path_) || Holds(wal_path_, data_path_))
      return Refuse("--wal-dir and --data need separate folders, and neither may lie in the other");
    auto wal = *ours ? OpenPaired(**ours) : MoveLog();
    // A full disk must not stop the start.
    if (wal)
      std::ignore = ReplaceFile(In(**wal, kUsedBy), Births(), 0600).and_then([&] { return (*wal)->SyncFolder("."); });
    return wal;
  }

 private:
  template <class... Arguments>
  static Result<std::unique_ptr<LockedFolder>> Refuse(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    return Fail(Code::kInvalid, fmt::format(text, std::forward<Arguments>(arguments)...));
  }

  Result<std::unique_ptr<LockedFolder>> OpenPaired(const Note& ours) {
    const auto theirs = ReadNote(wal_path_ / kPair);
    if (!theirs) return Fail(theirs.error());
    if (!*theirs || (*theirs)->id != ours.id) {
      return Refuse(
          "--wal-dir {} {}. This node put its log in {}: check the path, and that the right device is mounted. If that "
          "log is lost for good, remove the file {} and give an empty folder; the node then catches up from the others",
          wal_path_.native(),
          *theirs ? "holds the log of another data folder, " + (*theirs)->other_path : "holds no log", ours.other_path,
          (data_path_ / kLog).native());
    }
    const fs::path their_data = (*theirs)->other_path;
    if (!SameFolder(their_data, data_path_) && KeepsItsLogHere(their_data, ours.id)) {
      return Refuse(
          "{0} is a copy of the data folder {1}, which still keeps its log in {2}. Give --wal-dir a copy of that "
          "folder "
          "too. If {1} will not be used again, rename or remove it instead",
          data_path_.native(), their_data.native(), wal_path_.native());
    }
    const std::string last_use = ReadWholeFile(wal_path_ / kUsedBy).value_or("");
    if (last_use.starts_with(BirthOf(wal_path_)) && last_use != Births()) {
      return Refuse(
          "{} is a copy of the data folder that last used --wal-dir {}. Give it a copy of that folder too. If this is "
          "one, from a disk image, or if the original will not be used again, remove the file {}",
          data_path_.native(), wal_path_.native(), (wal_path_ / kUsedBy).native());
    }
    auto wal = DropFormerLog().and_then([this] { return OpenDataFolder(wal_path_, kWalFolder); });
    if (wal && !SameFolder(ours.other_path, wal_path_)) std::ignore = WriteNote(data_, kLog, ours.id, wal_path_);
    if (wal && !SameFolder(their_data, data_path_)) std::ignore = WriteNote(**wal, kPair, ours.id, data_path_);
    return wal;
  }

  std::string Births() const { return BirthOf(wal_path_) + BirthOf(In(data_, kLog)); }

  bool KeepsItsLogHere(const fs::path& data, const std::string& id) const {
    const std::optional<Note> note = ReadNote(data / kLog).value_or(std::nullopt);
    return note && note->id == id && SameFolder(note->other_path, wal_path_);
  }

  // Until the exchange of names the data folder has the whole log, and a move that was cut short begins again.
  Result<std::unique_ptr<LockedFolder>> MoveLog() {
    auto wal = OpenDataFolder(wal_path_, kWalFolder);
    if (!wal) return wal;
    const auto theirs = ReadNote(wal_path_ / kPair);
    const auto begun = theirs.and_then([this](const std::optional<Note>& pair) { return TurnTo(pair); });
    const auto names = begun.and_then([&wal](bool) { return (*wal)->List("."); });
    if (!names) return Fail(names.error());
    if (*theirs && !*begun) {
      return Refuse(
          "--wal-dir {} holds the log of another data folder, which was at {}: check both paths, and that the right "
          "devices are mounted. Each node needs a folder of its own, so keep wal_dir out of a config file that nodes "
          "share. If that data folder is lost for good, empty this one",
          wal_path_.native(), (*theirs)->other_path);
    }
    for (const std::string& name : *theirs ? std::vector<std::string>() : *names) {
      if (name != "lost+found" && name != "pair.new")
        return Refuse("--wal-dir {} is not empty: it has '{}'. Give each node a folder of its own", wal_path_.native(),
                      name);
    }

    std::random_device random;
    const std::string id = *theirs ? (*theirs)->id : fmt::format("{}{:08x}{:08x}", kMagic, random(), random());
    return (*begun ? Result<>() : DropFormerLog())
        .and_then([&] { return WriteNote(data_, kPairing, id, wal_path_); })
        .and_then([&] { return WriteNote(**wal, kPair, id, data_path_); })
        .and_then([this] { return data_.Rename(kPairing, kMoving); })
        .and_then([this] { return data_.SyncFolder("."); })
        .and_then([&] {
          Result<> copied = CopySegments(**wal);
          if (!copied) std::ignore = DropCopies(**wal).and_then([this] { return DropFormerLog(); });
          return copied;
        })
        .and_then([this] { return Exchange(); })
        .and_then([this] { return DropFormerLog(); })
        .and_then([&wal] { return std::move(wal); });
  }

  // Puts by the note of a move to any other folder than the one with `pair`. Returns whether a move to that was begun.
  Result<bool> TurnTo(const std::optional<Note>& pair) {
    const auto put_by = [](const Note& note) { return fmt::format("{}-{}", kMoving, note.id.substr(kMagic.size())); };
    const auto last = ReadNote(In(data_, kMoving));
    if (!last) return Fail(last.error());
    if (*last) {
      if (pair && pair->id == (*last)->id) return true;
      if (auto kept = data_.Rename(kMoving, put_by(**last)); !kept) return Fail(kept.error());
    }
    if (!pair) return false;
    const std::optional<Note> pairing = ReadNote(In(data_, kPairing)).value_or(std::nullopt);
    return data_.Rename(put_by(*pair), kMoving) || (pairing && pairing->id == pair->id);
  }

  Result<> CopySegments(LockedFolder& wal) {
    const auto names = RemoveAll(In(wal, kLog))
                           .and_then([&wal] { return wal.MakeFolder(kLog); })
                           .and_then([this] { return data_.MakeFolder(kLog); })
                           .and_then([this] { return data_.List(kLog); });
    if (!names) return Fail(names.error());
    for (const std::string& name : *names) {
      const fs::path segment = fs::path(kLog) / name;
      // std::filesystem::copy_file may take a copy that ran out of room for a whole one.
      const Result<> copied = ReadWholeFile(In(data_, segment), 2 * kGiB).and_then([&](const std::string& bytes) {
        return wal.Open(segment, OpenMode::kWrite).and_then([&](const auto& file) {
          return file->Write(0, bytes).and_then([&] { return file->Sync(); });
        });
      });
      if (!copied) return Fail(copied.error().code, "can't copy the log to --wal-dir: " + copied.error().message);
    }
    return wal.SyncFolder(kLog);
  }

  Result<> Exchange() {
    const fs::path log = In(data_, kLog);
    if (renameat2(AT_FDCWD, In(data_, kMoving).c_str(), AT_FDCWD, log.c_str(), RENAME_EXCHANGE) == 0) return {};
    return SystemFailure("can't move the log out of", log.native());
  }

  Result<> DropFormerLog() {
    return data_.SyncFolder(".").and_then([this] { return RemoveAll(In(data_, kMoving)); });
  }

  LockedFolder& data_;
  const fs::path data_path_;  // Only for messages and notes.
  const fs::path wal_path_;
};

}  // namespace

Result<std::unique_ptr<LockedFolder>> OpenWalFolder(LockedFolder& data, const std::string& wal_path) {
  auto wal = Pairing(data, wal_path).Open();
  if (!wal) return Fail(data.pinned().Named(wal.error()));
  if (HasMoveNote(data).value_or(true)) KeepDroppingAbandonedMoves(data);
  return wal;
}

Result<> MarkPairAsCopy(LockedFolder& data) {
  const auto note = ReadNote(In(data, kLog));
  if (!note) return Fail(data.pinned().Named(note.error()));
  return *note ? WriteNote(data, kLog, (*note)->id, (*note)->other_path) : Result<>();
}

}  // namespace tercet::posix
