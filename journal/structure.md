# One move of the files, and three tables

Area: tools. Kind: decision. State: current.

## The problem

Expiry, `WATCH`, more commands and the archive were about to be added, and each would have crossed the same code. A new command touched four files and several switches, a kind of log record about eleven files,
and an admin operation nine. Two omissions were silent: an owner took an unknown kind of record for the start of an epoch, and a walk over a batch stopped at bytes that it did not know.

The folders hid things too. `roles/` held both the start of a process and the logic of a shard, and many classes had names that told a newcomer nothing.

## The move

One scripted commit, a61714d, changed only paths, includes and names, in 585 files. It came before the features, since a move among them would have conflicted with each one.
`roles/` became `node/` and `shard/`. `log/`, `deep/`, `resp/` and `control/` got folders, and the tools went into `tools/`. Older pages and patches of this journal may use the old names.

| Before | After |
|---|---|
| `FedTop`, `Feed` | `Applier`, `LogReader` |
| `Pacer` | `GroupCommit` |
| `Steward`, `Shortfall` | `ManifestOwner`, `MissingFiles` |
| `Examiner`, `Ration`, `Checkup` | `SlowNodeDetector`, `LoadShare`, `SelfProbe` |
| `Desk`, `Ledger` | `AdminServer`, `MetadataStore` |
| `resp::Fence` | `RetryOrder` |
| `Snapshot` in `store/` | `ReadView`, which left the word to the archive |

The compiler checked the code, but nothing checked the manual. There the script bent a diagram, put a class's name into prose and prose into a file's name, and missed files that were named without their folder.

## The three tables

| Table | What it replaced | How it fared |
|---|---|---|
| Commands (d4ee1bd) | Switches in the transaction. A row now names its function | `GETDEL` is five lines and a row. The commands of expiry still touched 24 files, since no command had needed the time of day. Scans still go by a `Verb` |
| Kinds of record and of item (d24aa49) | Default cases, and a loop in each walk. There are now switches with no default, and one visitor | The archive's record is named in six files besides the list, where we had hoped for four in all. `Record::Parse` and the loader of segments get no help from the compiler |
| Admin operations (a1fa729) | A path of its own for each request. There is now one row, and one client that follows the leader | `tercet confirm-time` took a class, a command, and entries in three lists. The older requests share one row, so that their wire form stays |

So a table makes another case of a known kind cheap, and does little for a new concept. Deadlines on values (b981a1a) touched 57 source files, because reads, scans, caches and merges must all judge them.

We built no other design. [Contributing](../docs/contributing.md) has the steps for each table.
