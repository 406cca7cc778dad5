# Counts, and conditions on EXEC

Area: scans. Kind: decision. State: current.

A trial wrote a rollout tracker from the manual. Its obvious `MULTI` went on after a failed `IFNEWER`, and listed 454 of
538 failed meters. `WATCH` was right and four times slower. Paged counts of 300,000 meters were 1,500 too high, and one
`PREFIX` sends every key.

All figures are local trials of `benchmarks/tracker.py`, through a gateway, with 3 write nodes, 256 shards and data on
tmpfs, beside builds.

## Where a count is folded

| Option | Outcome |
|---|---|
| At the coordinator alone | Not built by itself. Every key would pass two merges and the network. It is what happens with owners of 0.5.0. |
| At the end of each step of a shard's read, and again at the coordinator | Chosen. A folded row keeps the first key of its run, so both merges and their messages are unchanged, and see a few rows for each step. |
| In the search, at the holder too | Rejected by reading. A top learns from the space between two rows that nothing lives there, so folded rows would teach it to hide live keys from later scans. It would also help only while the top has no key in the range, which a rollout never allows. |

A folded row has the earliest deadline of its keys, as a bundle has. So the rules for stamps during a cut and for overdue
keys needed no change. Too many groups fail as a reply that is too large does, so expired keys are aged out before the
error stands. A count that fails is not charged to `scan-rate`, like any failed scan.

| Keys | On owners, median and worst | On backups | A lone writer's p99 beside it (0.5 ms alone) |
|---|---|---|---|
| 100 in one tag | 0.2 and 0.6 ms | 0.2 and 1.0 ms | 0.6 ms |
| 100 across shards | 1.9 and 3.4 ms | 2.6 and 5.5 ms | 1.0 ms |
| A million across shards | 438 and 487 ms | 472 and 537 ms | 3.4 ms on owners, 0.6 ms on backups |
| A million in one tag | 717 and 1,023 ms | 434 and 486 ms | 1.0 ms |

Those keys had been handed off. Just after they were written, the medians for a million were 447 to 677 ms and the worst
was 1,256 ms. One count of 100 keys straight after the load took 380 ms, probably as the first scan waits for the
directory of tags. Each key still becomes a row at its holder and its owner, at about 0.45 us, where decoding it should take a tenth of that.

Beside 200,000 writes a second on a busy machine, a million keys took 0.3 to 0.6 s, and the first count 1.1 and 1.4 s.
Counts on owners, one straight after another, raised the writers' p99 from 21 and 22 ms to 36 and 31 ms. So "does not
delay writers" holds for the cut, and not for the work. The manual sends large counts to backups.

## Conditions

Each condition is a hidden step, like a watch's. A gateway sends the steps and a plain `EXEC`, so receipts and
quarantines see an ordinary transaction. A node of 0.5.0 refuses the unknown step, and a gateway of 0.5.0 the arguments,
so no feature gate is needed. Unlike a watch, a condition needs no place in the log, so a transaction that only reads stays a read.

A node skips the check of rights for a gateway's `EXEC`. With arguments that would have let a user compare values that it
may not read, so only a bare `EXEC` is skipped now.

The first version looked up every key of a transaction that read any. Only a lone `SET ... IFNEWER` used the ceilings of
versions. Now each key has the least version that can matter to its steps, and one that is only overwritten has none.

| Transaction | CPU of all processes for each, in three runs | With the least versions |
|---|---|---|
| Two plain `SET`s | 20, 18 and 22 us | 17, 19 and 28 us |
| The same with `IFNEWER` and a condition | 50, 39 and 48 us | 28, 32 and 30 us |
| The tracker's, with a `DEL`, and no condition | 55, 50 and 51 us | 44, 59 and 49 us |
| The tracker's with its condition | 53, 49 and 56 us | 58, 46 and 63 us |

So the condition costs a tracker nothing that these runs can show. Its `DEL` must look its keys up for its reply.

## Why the sweep does not send them

The checker judges each key's values, and a count shows none. Its rule for quarantines takes only plain writes for
transactions, and the same requests go to older releases. So `RolloutTracker` runs both commands under seeded faults
instead: every `EXEC` must give its true reply, and every count must add up to the meters.

## The advice to add nodes

Slow commits are remembered for a minute, so that status reads the same under a steady load. A program that scales by
`tercet_cluster_add_role` would then add nodes after a surge. Clearing it at no load alone would miss a load that only
falls. So it ends once commits have been fast for 5 s, at under half the rate at which they were slow.

## A trial by somebody else

The manual's tracker ran with redis-py 4.3.4 and 7.4, node-redis and ioredis. It sent 36,000 late and repeated messages
for 3,000 meters, through two killed owners, two killed gateways and a new write node. The index was exact, and so were
all 2,734 counts, on owners and on backups. A rollback of 60,000 keys beside a writer was killed once, and then lost its
gateway and an owner while a node joined. Every value and expiry came out right.

Rights, versions of deleted and expired keys, binary delimiters and malformed conditions held. So did counts beside
20,000 expiries a second. A hundred counts at once, of 80 MB of keys, took a write node from 87 to 271 MiB.

| What was wrong | The cure |
|---|---|
| Conditions let an `EXEC` be too large to read. It was refused, but its transaction stayed open, so the connection's next `GET` replied `QUEUED`. | The name of an unread command is looked at, and an `EXEC` ends its transaction. |
| The alert on merge debt missed a real surge of 20,000 writes a second, with merges capped at 1 MiB a second. The debt rose for three minutes, and levelled off when hand-offs were held back. The made-up series had risen for ever. | It waits three minutes, not five. The recorded series is a test. It fires by the eighth minute, and writes were slowed in the tenth. `tercet_cluster_add_role` named the merge role from the sixth. |
| A rollback could undo a versioned write. | See [its page](rollback.md#the-last-seconds). |

Counts still delayed writers on a busy machine. These are local trials at 200,000 writes a second, alternately alone and
beside back-to-back counts of a million keys on owners. `tracker.py --rate 200k` makes the same comparison.
On a quiet machine [they hardly did](final-figures.md#counts-beside-writes).

| Load of the 32 cores | Writers' p99 alone | Beside counts | A count's median |
|---|---|---|---|
| About 40 | 21 and 51 ms | 21 and 39 ms | 0.35 and 0.5 s |
| About 130 | 24, 23 and 22 ms | 32, 32 and 53 ms | 0.44 to 0.52 s |

No idle machine was measured, so these don't tell the owner's loop from a want of cores.

## Where writers waited

We timed each turn of the owners' loops by the thread's CPU clock, which other programs hardly move, and profiled the
long turns. No cut held a write outside the range. Two kinds of work passed the [slices](scans-yield.md), since those
paced the questions and not the answers.

| What made long turns | The cure |
|---|---|
| A count asks all of an owner's shards for a deep page. The answers came together, and were decoded and merged in one turn. | A count's pages travel as bundles, which cost nothing to receive. Each waits for a slice to be opened, and the top then learns its gaps as before. |
| The first scan has the directory list the tags. Six pages of 1,024 came together, at 0.7 ms each. | A turn stores one page's worth. |

These are local trials at a load of 65 to 95, three of each alternately, with counts of a million handed-off keys one
after another. Turns are those of all three owners.

| | Before | After |
|---|---|---|
| Turns over 2 ms in 3 s of counts, which the first cure changes | 75, 77 and 100 | 1, 8 and 6 |
| Time in turns over 0.7 ms | 810, 810 and 930 ms | 29, 40 and 31 ms |
| A count's median | 0.28, 0.27 and 0.30 s | 0.19, 0.17 and 0.13 s |
| A lone writer's p99, which was 1.8 to 2.7 ms with no count | 8.9, 8.4 and 4.4 ms | 6.8, 7.8 and 2.4 ms |
| Turns over 2 ms in the first 1.5 s. The first cure alone left 79 | 119, 139 and 157 | 2, 2 and 6 |
| The lone writer's p99 then | 12.5, 13.0 and 10.4 ms | 15.2, 11.3 and 7.9 ms |

So the long turns are gone, but this machine can't show what writers gain. In 3 s an owner's loop ran for 0.9 s and
waited 0.5 s for a core. In one calmer run the writer's p99 was 1.3 ms, both alone and beside counts. A few turns of 5
to 20 ms remain while the keys are all in memtables, and were not traced.

We did not narrow the count's fan-out instead, since thousands of shards or a far holder would then make it slow. Other
scans' pages can't wait in this way, as decoding their rows is most of their cost.
