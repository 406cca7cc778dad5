# Checks that the fixes of 0.3.0 have had, and are still owed

Area: testing. Kind: check. State: of its time.

Each fix should be tried on real processes by a model that did not write it, with a variation that its own test lacks. This page says which have been. Each row is one run of each variation unless it says otherwise,
on a busy machine, with clients that talk to the nodes directly. Most disk faults came from a preloaded library that fails or hangs one kind of call in one folder. "Under load" means the fault suite's load and history check. Most runs came before the log learned to go on without an absent member.

## What was found

| Fix | Variation | Result |
|---|---|---|
| X23 | All members start while the log can't be read past its first 64 KiB | 1,402 of 1,500 keys were lost in the salvage. Fixed as [T3](bugs/T3-an-outage-of-part-of-a-disk-passed-for-bad-sectors.md) |
| D6, X32 | A merge node's renames in `manifests/` fail, or all its removals | It stayed `Healthy`. Fixed as [T4](bugs/T4-a-holder-that-could-save-no-manifest.md) |
| X17 | The former backup returns empty, 5 s before the whole former merge node | Reads were refused until the copy arrived. [Fixed](bugs/X17-whole-former-holders-were-not-brought-back.md) |
| R31 | Pipelined scans, while the owner is up and its other member frozen | They got `-OVERLOADED`, after 6 s each. [Fixed on nodes, and open in gateways](bugs/R31-pipelined-scans-wait-in-turn.md) |

## What held

| Fix | Variation |
|---|---|
| X23 | At the start of all members: half or nine tenths of the log's reads fail; its opens, its listing or its syncs fail; `ESTALE` and `ENOMEM` in `node/` |
| X30, X32, D6 | Under load: a rename, a removal or a folder's sync hangs; a write node's renames or removals fail; a holder's renames or folder syncs in `deep/` fail. Each node was named or stopped, within 17 s |
| D3 | Bytes change under the page cache of a loop device, in a merge node's files and in a write node's log. Both were repaired, and then the backup's disk was lost |
| Y1 | A blank merge node's syncs and removals fail, and it restarts. No file of the failed syncs counted |
| Y2 | A merge node with rotten files is killed every 1.5 s. All were repaired within 11 s |
| Y3, O3, O4 | A backup is cut from the other holders, which then die. It never counted as a copy, but see the leads |
| W8 | A frozen backup loses 5 s of its boot clock, also with its wall clock set back. No `GET`, `MGET` or scan was answered from its old copy |
| X24 | One-way cuts to a merge node and a backup, and then every process is killed, under load |
| X25 | The third controller can't reach etcd, and then one of the two machines. The leader stayed for 50 s, and made way once the links were mended |
| O27, O30 | Three salvages under a clock that is 100 years ahead, or 49 behind. Then all nodes are given up and return. Their files were set aside, and later writes stood |
| O33 | A merge node supplies part of the second zone's room. One of three removals was allowed, and the other zone's loss then cost no key |
| O40, R60 | A file appears in `set-aside/` during a drain, and the controller restarts; etcd goes back to a drain whose successor is lost |
| O42 | The merge node dies just after a salvage has given up a value file. Its keys read as deleted, and no older value came back. The way back to 0.2.0 was not run |
| H19 | The hung or full backup itself is removed under load, and then both merge nodes lose their disks |
| R5 | In both stored clusters of 0.1.0, a bit changes at the end of two backups' logs, and an owner's disk is lost. Every shard refused |
| R62 | Counters in pipelines and in transactions, from 16 connections. Each ended at exactly the number of its replies |
| C4, C5 | Other malformed `EXEC`s, and a pipeline of reads, writes and scans in an outage, also through a gateway |
| H41 to H43 | Another program fills the only backup, the only owner, or two members with no controller. With 14 MB left, deletions freed the disks. With no byte left they were refused, as H50 says. No refused write was applied |
| H44 | A link of 100 kB/s under large values. In 90 s the backup lost its shards twice, and got them back once |
| U2 | Two of four write nodes die in turn at the debt limit, and a third restarts; one of three dies behind a gateway. Deletions went on, and the debt reached 192% |
| U3 | 4,096 shards with a cache of 16 MiB, for 30 s. Write and merge nodes stayed within the formula. The backup came to 128 MiB and was still growing, which is U3's open part |
| H22 | Values of 8 MiB, with four threads and a cap of 2 MiB/s. Merges wrote 24 MiB in 26 s |
| S11 | Three shards of one owner hold large reads, with the holders frozen. None of 9,856 large reads of a fourth was refused |
| S20 | Twelve connections send `DBSIZE`, and scans past 150,000 deleted keys. No node lost a duty |
| K13 | Scans across 4,096 shards, with no writes, while a write node is added, another restarted and the first removed. None of 435 was refused |
| R21, R41 | A lone standby on a link of 20 kB/s lost its vote and was named. Healed cuts of each role, one of them one-way, cost nobody a share |

## Still owed

| Fixes | Why not |
|---|---|
| O29, O43, and O42's way back | They need processes of 0.2.0 |
| W14, W24, C7, C20 | They concern libraries that talk to nodes directly, which the gateway replaces |
| H45 | It needs a running node with no reserve. One that starts so with no byte free exits, as H26 says |
| O34's own case, S1's floods, and K13 under writes | Not reached |
| D13 | Left to the tester of its new rule |
| T3, T4, and the new fixes of X17 and R31 | Only their author has run them |

A tester's deadline should count from its own start. Eight that were given times of day began after them, and ran nothing.

## Changed tests

- `test_thousands_of_shards` now holds nodes of 4,096 shards to the formula for memory. It is too short to have caught U3, which took minutes to show.
- `EpochChange.SalvageKeepsWhatIsLeft` and `Decision.AChainOfThemNeedsNoLookupAndNoCommitBetween` passed by their seed. The first now makes sure that its record is lost. The second gathers its chain in one batch, and allows half a commit's time for the replies. Both pass on 60 seeds.
- `GivenZones.ARunningClusterMovesIntoThem` failed on 4 of 40 seeds. A move for balance had replaced two members of a log at once, and status does not count the copies that former members keep.
  The shard did not have a single copy: `MoveOfTwoMembers.*` wipes the third member at that instant, and loses nothing on 40 seeds. The zones' tests now wait for such moves before they look at `zone_exposed`.
- `test_crashes.py` still allows no `-OVERLOADED`, and `test_slow_links.py` no failover in its first second. A starved machine could rightly cause either, but we found no check as strict that allows for it. They passed 9 and 3 runs at a load average of about 40 on 32 cores.

## Leads

These were tried:

- `remove` was twice seen to return with `single_copy` above 0. Nine removals under load, with 4,700 looks at the status, never showed it. A move of two members, as above, would explain it.
- `CLUSTER SLOTS` can still lack slots while 4,096 shards are created, but [no walk can miss a key by it](bugs/W3h-a-walk-over-a-half-created-cluster.md).

These are new, and none is a loss or a wrong answer:

- When a shard's only holder that is up has no files and can't reach the others, status counted the shard as serving for between 4 and 16 s while its deep reads were refused.
- A very slow link was first named `wrong-address`, and `slow-link` 5 s later.
- With two zones, shards whose two members in one zone return on empty disks need `salvage --accept-loss`, though the third member has every write.

These have not been tried:

- With owners of 0.2.0, a thousand shards and a busy disk, status once never returned to `Healthy` during an upgrade. Starved cores were not ruled out.
- Scans of one tag take a round trip for each step, and were 7 to 10 times slower than in 0.2.0 with holders 5 to 8 ms away.
- W11's guard does not note writes inside `MULTI`. An asyncio pool of two may stay fenced after an outage. A `socket_timeout` under 2 s may double writes, through the reply that W21 keeps back.
