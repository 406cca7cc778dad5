# A salvage that loses nothing unasked

Area: log. Kind: decision. State: current.

**Problem.** `tercet salvage` freed every stuck shard and warned afterwards. Status showed the first five stuck shards, which all lost nothing, and hid six that did.
125 of 400 keys went, and the stopped machines then came back whole and deleted their copies.

The flags were simple: each owner already said which waiver its shard needs. The hard part is how a node that returns after weeks learns that a loss was accepted meanwhile.

| Option | Why, or why not |
|---|---|
| From the lost spans of the lineage | They are gone once a checkpoint passes them, half a minute later. |
| A flag in etcd or in the placement | etcd may go backward, and no safety rests on it. |
| The lost intervals, in every checkpoint | Exact for the log, but a node's old records may also be the only copy of a deep run that was given up. |
| One mark in every checkpoint and manifest, which a node compares with the last that it saw | Chosen. It may set aside files that were merely merged since, which costs only space. |

| How to keep the log's records | Why, or why not |
|---|---|
| Copy them to a file of their own | Needs room, and the shard would have to wait for the copy before it trims. |
| Link the segments | A new call for every disk, and a linked file must never be reused. |
| Name the segments in the node's memory record, and rename them once they are empty | Chosen. That record is synced before anything is dropped, and a rename needs no room. Other shards' records ride along. |

Deep files are renamed too. The holder saves its new manifest only after that, so a crash in between finds the mark new again.

Not built: a command that turns what was set aside back into keys. It belongs with export and import.

Later, the mark was put on every salvage, and the census of files moved before the opening: see [O1](bugs/O1-old-nodes-outranked-a-salvage.md), [D9](bugs/D9-a-plain-salvage-left-no-mark.md)
and [O2](bugs/O2-a-salvage-dropped-keys-that-a-holder-had.md).
