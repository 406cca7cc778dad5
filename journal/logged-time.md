# Remembering versions, and a time that every copy agrees on

Area: time. Kind: decision. State: replaced in part by measured-time.md.

This page tells how it began. Versions now go by [measured time](measured-time.md), and by the clock described here only until `tercet upgrade`.

## The problem

`DEL` and every conditional write cleared a key's version. So a late or repeated meter message brought a deleted key back, or
overwrote a correction made with `IFEQ`. Keeping the version in the tombstone is easy. Dropping it again is the hard part: if a
merge drops it whenever it happens to run, the merge changes what `IFNEWER` answers, and the owner and a backup differ.

So forgetting must be an event in the log. The options below were reasoned about, not built, except where they name a test.

## When time enters the log

| Option | Why not |
|---|---|
| Every shard logs a tick each second | 4,096 records and 12,288 appends a second in an idle cluster, and no log ever stays trimmed. |
| Ticks only while a shard has a pending deadline | With 7 days of memory, every real shard always has one. |
| Every batch has a stamp | Idle shards still need one of the others. It costs 8 bytes a record where records hold one write, and a passing error of most clocks would be written into every shard for good. |
| The manifest carries the time, and an install advances it | An install logs a manifest and is published to every holder, which is too much for each key that expires. |
| **A stamp only when an answer depends on it** | Chosen. Blind writes and idle shards pay nothing. |

The price is that a read can find a deadline that has passed by the clock and not in the log. Answering by the log would be
legal, but an idle shard's backup would then show a version for ever. Redirecting to the owner would be legal too, but
surprising. So the reader asks the owner for a stamp and reads again, which costs one commit, once
(`Versions.AReadOrAWriteLogsTheTimeOnWhichItDepends`).

A tombstone stores its deadline, not the time of the deletion. So nodes with different settings still agree, and expiry can
use the same field on a value.

## Whose clock

| Option | Why not |
|---|---|
| The owner's | One clock a year ahead forgets every version of its shards, and time can't fall again. |
| The owner's, with a limit on each step | It can't tell a wrong clock from a cluster that was off for a month. |
| The median of the log's three members | Two wrong machines of a thousand can be enough, and it changes the commit path. |
| The leading controller's median of all reports | A paused controller sees every report as late. It also ties the data path to the controllers. |
| **Each node polls up to 14 machines** | Chosen. |

Three things were wrong in the first draft, found by walking through `tests/faults/test_clocks.py`, where half of the clocks
go 800 days ahead, half go back, and then all change sides:

- A plain median must pick a side in an even split. The clock now runs on the boot clock, and is only clamped between the
  two middle votes.
- Counting after each answer mixes old votes with new, and showed a majority that never existed. It counts once a poll, and
  two polls must agree.
- A node that starts in an even split has no earlier time to keep. Taking the lower vote is safe for letting deadlines pass,
  but a deadline set from 1970 passes as soon as the clock is mended. So new deadlines use the upper vote until a majority
  agrees (`Versions.AnEvenSplitAtTheStartForgetsNothingEarly`).

If most clocks really are ahead for a while, the logged time stays ahead. Standing still until the true time arrives would
stop all forgetting for as long, so it runs on at 15/16.

## A blind `DEL`

A tombstone that inherits the version beneath it would let `DEL` enter the log before its lookup ends. Every place where one
state shadows another would then have to combine them: the memtable's index, its sort, both kinds of merge and each read.
`DEL` needs the lookup for its count anyway, so it copies the version from there.

## The checker

A version now outlives the writes that follow it, which broke an assumption of the search: that an uncertain write matters
only if the next operation is blocked without it. An uncertain `SET` may clear a version that a later `SET XX` carries on, and
that shows only at the next `IFNEWER`. The search now also tries uncertain writes before any write that keeps the version.
Forgetting is not a move of its own. A state is marked as doubtful, and the first operation that shows the version settles it.
`RandomHistory.OnOneKeyTheVerdictIsThatOfTryingEveryOrder` compares this with trying every order and every moment of forgetting.

## Do the tests have teeth?

| Fault put in | Caught by |
|---|---|
| A merge drops every remembered version | 19 of 120 seeds, and one scripted test |
| A node uses its own wall clock | Two scripted tests, and none of 120 seeds: the wrong clock must be an owner's, and ahead |
| A hand-off does not pass its time to the manifest | Nothing at first. `Versions.ANewOwnerLearnsTheTimeFromTheManifest` was added |
