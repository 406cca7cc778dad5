# OUT5: A disk that was mounted under a running node had its log deleted

Area: storage. Kind: bug. State: fixed.

**Found by** a tester (a model), from other stores' public bug reports.

## How it showed

Six machines rebooted without their data disks, and their nodes started on the empty mount points. The operator mounted
the disks, and restarted the nodes 25 s later. Meanwhile the nodes overwrote the real `node/identity` and
`node/segments`, and deleted real log segments. After the salvage, 14 to 30 of 500 acknowledged keys were gone.

## Cause

`DataFolder` locked a descriptor, but opened, renamed and removed by path. After the mount, the scrubber found "its"
segment cut short, and removed the real one of that name. The pairing of a WAL folder worked by path too.

## Fix

The rule: a process touches only the folder that it locked. `PinnedFolder` keeps the descriptor, and every call goes
through it. Once a second the runtime compares the path with the descriptor, and halts with the cause if the path names
another folder, or none. Safety does not rest on that look. It only keeps a node from going on in a folder that its next
start would not find.

## Other ways

| Way | Why it lost |
|---|---|
| Compare the path with the descriptor before each call | The mount can come between the two. |
| `openat`, `renameat` and the rest | As sound. But `/proc/self/fd/N` also serves `std::filesystem`, `ReplaceFile` and sockets, so the folders that are shared and not locked need no second set of calls. The program already needs `/proc` for direct reads. |
| Go on in the hidden folder | Its writes would count as copies, and vanish at the next start. |
| Halt only if the path names another folder | After a move, the next start makes an empty folder there, which is the same surprise. |

## Cost

One `stat` a second on a helper thread, and a longer walk for each `open`. A node whose folder is renamed now stops.

## Tests

`DisplacedFolder.*` swap each kind of folder for another under every kind of call.
