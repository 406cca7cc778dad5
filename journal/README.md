# The journal

The journal records why Tercet is built as it is. A decision's page has the problem, every option that was tried with
its numbers, and the wrong guesses. A bug's page has its cause and its fix. Each page tells what was true when it was
written, and [the manual](../docs/README.md) tells what is true now.

Older pages use names that the code no longer has. [The table of renames](names.md) translates them.

## Read these first

| Page | What it explains |
|---|---|
| [How role changes are fenced](fencing.md) | Why a replaced owner can commit nothing |
| [Handing runs over](hand-off.md) | Why a merge node that wakes installs nothing |
| [The shape of the deep levels](deep-levels.md) | How runs are merged, and where large values go |
| [Back-pressure](back-pressure.md) | How slow merges become slow writers |
| [The write path](write-path.md) | What batching gains, and what the profiles showed |
| [Scans across shards](scan-cut.md) | How one scan sees one instant of all shards |
| [Libraries use gateways](libraries-use-gateways.md) | Why stock cluster clients can't be served safely at the nodes |
| [Receipts](receipts.md) | How a write gets its true reply through a failover |
| [Logged time](logged-time.md) | How every copy agrees on what has expired |
| [Salvage](salvage.md) | What happens when more is lost than the copies cover |
| [Relieving a slow node](relief.md) | How a defence made a cluster collapse |
| [The checker of commits](commit-checker.md) | How the simulator notices a broken fence |

## By area

Each index opens with the causes that recur in its bugs.

| Area | Index | Topics |
|---|---|---|
| `log` | [The log](index/log.md) | Replication, changes of epoch, salvages and the log on disk |
| `storage` | [Storage](index/storage.md) | Memtables, runs, merges, copies of files, and room on disks |
| `scans` | [Scans](index/scans.md) | Scans across shards, and walks over all keys |
| `control` | [The control plane](index/control.md) | Failure detection, placement, status and admin commands |
| `gateway` | [The gateway and clients](index/gateway.md) | The Redis protocol, client libraries, and the order and repetition of writes |
| `time` | [Time](index/time.md) | Expiry, remembered versions and clocks |
| `archive` | [The archive](index/archive.md) | Snapshots, restores and second sites |
| `security` | [Security](index/security.md) | Users, secrets, TLS and erasing data |
| `speed` | [Speed and memory](index/speed.md) | The cost of requests, overload, and bounds on memory |
| `testing` | [Testing](index/testing.md) | The simulator, the checkers, and checks of each release |
| `tools` | [Tools and structure](index/tools.md) | The command line, export and import, the load generator and the layout of the code |

There are also lists of [the bugs by id](bugs/README.md), of [the patches](patches/README.md) that hold designs which
lost, and of [the detailed rules and old figures](details/README.md) that the manual leaves out.

## Adding a page

Begin it with its title, an empty line, and a line like this:

```
Area: log. Kind: decision. State: current.
```

The area is one of those above. The usual kinds are `decision`, `bug`, `check`, `figures` and `reference`. A bug's state
is `open`, `fixed in part` or `fixed`. When a page replaces another, change that one's state, as in
`replaced by relief.md`, and move and delete nothing.

Then run `scripts/index_journal.py`, which writes all indexes. `make lint` checks these lines, the indexes and every
link.
