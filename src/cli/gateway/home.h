#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/quarantine/sender_quarantine.h"
#include "posix/fd.h"

namespace tercet::cli {

// The folder that one gateway's processes share, one after the other. It has no data: only the socket at which the next
// process asks to take over, the pid of the one that serves, their CrashWatch and Fences, and for each a marker and
// the socket of its HangUpBoard.
//
// A process keeps its marker locked, and removes it once it has answered everything. So a marker that nobody has locked
// shows a crash, whether before this process began or while it runs. But the folder may be new, or have gone back in
// time. So each start marks it as unproven until the nodes have been asked.
class Home {
 public:
  // Creates the folder if need be. Only one process starts at a time: this fails if another has yet to call Settle.
  // `random` becomes its id, if it has none.
  static Result<Home> Open(const std::string& path, uint64_t random);
  // A folder that only this user can reach, for a gateway that is known by `name`.
  static Result<std::string> DefaultPath(std::string_view name);
  // Of the process that last began to serve there.
  static std::optional<int> ServingPid(const std::string& path);

  // The other processes of the gateway that run in this namespace of processes.
  static std::vector<int> Neighbours(const std::string& path);
  // Whether a marker there shows a crash.
  static bool ShowsCrash(const std::string& path);

  // Call it once, before Settle. A reload goes on with the `inherited` run. `stamp` is about the time, in ns.
  Result<> BeginRun(std::optional<uint64_t> inherited, uint64_t stamp);
  // These three are as in resp::link::Presence.
  uint64_t id() const { return id_; }
  uint64_t run() const { return run_; }
  uint64_t follows() const { return follows_; }
  bool unproven() const;
  // Ends that. A crash is then one like those of TakeCrash.
  void Prove(bool crashed);

  const std::string& path() const { return path_; }
  // These two are short enough for sockets, wherever the folder is.
  std::string ShortPath() const;
  std::string SocketPath() const { return ShortPath() + "/hand-over"; }

  // Requires: Settle has yet to be called.
  Result<std::shared_ptr<gateway::SenderQuarantine>> OpenFences() const;

  Result<> WritePid() const;
  // Writes the pid and the marker.
  Result<> Settle();
  void RemoveMarker() const;
  // In its place, for a stop that leaves fences. Release 0.4.0 knows none, and takes what this leaves for a crash.
  void MarkAsFenced() const;

  // A marker also holds its process's note for the others.
  void WriteNote(const std::string& note);
  // One for each other that runs, empty if it has written none. Nothing if one is being written just now.
  std::optional<std::vector<std::string>> ReadNotes() const;
  bool has_only_own_marker() const { return MarkersIn(path_).size() == 1; }
  bool alone() const { return others_.empty(); }

  // Finds the markers of other processes, for TakeCrash to watch.
  void LookAround();
  // Whether one of those has crashed since the last call. Its cluster does not matter, since a standby has the same
  // clients.
  bool TakeCrash();
  bool has_crashes() const { return !crashed_.empty(); }
  // Removes the markers of those crashes. Until then, the next process finds them too.
  void ForgetCrashes();

 private:
  struct Marker {
    std::string path;
    posix::Fd file;
    int pid = 0;  // Zero if it is of another namespace.

    bool held() const;
  };

  Home() = default;
  Result<> Identify(uint64_t random);
  static std::vector<Marker> MarkersIn(const std::string& path);
  // Those of other processes, but for the crashes that are known.
  std::vector<Marker> FindMarkers() const;

  std::string path_;
  uint64_t id_ = 0;
  uint64_t run_ = 0;
  uint64_t follows_ = 0;
  posix::Fd folder_;  // Locked until Settle.
  Marker own_;
  std::string note_;
  std::vector<Marker> others_;
  std::vector<std::string> crashed_;
};

}  // namespace tercet::cli
