# Zones

Area: control. Kind: decision. State: current.

## The problem

Losing one rack of three stopped 28% of the shards: copies were kept apart by machine only, so some logs had two members in the rack.

Placing members in distinct zones is not enough. Whenever zones are too few, for good or because one is down, two of three
members share a zone. They are also the nearest pair, so they would commit nearly every write alone, and the loss of their zone would
lose acknowledged writes. The same holds for a merger and a backup beside it.

## Options for the log when only two zones work

All three were reasoned, and only the last was built.

| Option | |
|---|---|
| Three members, and any two commit | Loses acknowledged writes with one zone |
| Two members in two zones, and the merger as witness | Needs no change in the log. But the first layout puts the merger on the owner's machine, so one dead machine would take two of three parties and stop the shard. That is worse than having no zones |
| Three members, and a commit needs two zones if the members span two | Chosen. One machine can still be lost. The price is that a pause of the lone member pauses the shard until it is replaced |

The chosen rule only removes quorums, so every run of it is a run of the Spin models, and they did not change. It needed one more
thing: a new epoch copies the tail that was not on two machines before it opens, and that must now mean two zones. One function,
`HeldTwice`, serves both, and tells the controller whether a shard still commits.

## Files

An install waits for a holder in another zone whenever one is listed. So a dead holder there would stop every install, even with a
live one next to the merger. A flag in the placement could waive the rule. Instead the controller drops holders that can't sync when
it finds no other in a second zone, which needs no new field, and makes the placement alone say what is safe.

Holders in distinct zones are reached by balance and not by repair, a few shards at a time, since each such move copies a shard.
Meanwhile a merge node stands in for a shard whose holders are all in one zone. That copies those shards twice, once, when a cluster
is first given zones.

## Measured

`benchmarks/recovery.py` loses the zone of the leading controller, with a third of etcd, at 30,000 writes/s of the rollout mix. On a busy machine, in one trial each, writes were
back at 90% after 3.8 s (killed) and 4.3 s (cut off), and the longest pause of a slot was 4.5 s.

## What went wrong

The test of random conditions found moves that never ended, at its 624th cluster. One node of a machine had a zone and another had
none, as happens half way through a rolling restart. "In the same zone" is then not transitive, so the order in which members are
kept decides how many zones they seem to span. Balance made a move that repair undid. A move is now made only if staffing its result
again changes nothing. After that, 60,000 small and 1,300 large random clusters came to rest.
