# When a last copy may go

Area: storage. Kind: decision. State: current.

## The problem

[D13](bugs/D13-a-short-fault-erased-a-second-zone.md), [D20](bugs/D20-a-full-disk-erased-a-stale-last-tree.md) and [D21](bugs/D21-errors-at-a-start-cost-a-holder-its-tree.md) were each mended by making a deletion wait longer.
Each page ended with the case in which the wait ran out. So we listed every path by which a holder deletes a file, and asked what it rests on.

| Path | Rested on | Now |
|---|---|---|
| A newer tree is whole | Files that were checked as they arrived | The same |
| A former holder is released | Verified holders, but its zone was waived once its disk had been full for a minute | Only `tercet remove` waives it |
| The same, after etcd was lost | The zone was also waived for a node that the new leader had yet to hear from | Such a node keeps its files |
| A holder has no room for the next tree | A count of whole holders, which might include itself, and 2 s or a minute. Nobody verified anything | It asks the steward |
| A start finds no whole tree | Nothing: whatever the present manifest did not name went at once | All that it finds is its last tree |
| Replaced trees, lingering files and spares | Timers and a count of 32 | The same. A newer whole tree or a committed manifest has ended the need before they start |
| A salvage | An operator's order, and the files are set aside | The same |

The controllers delete nothing. Their one say was the map's `keeps_last_copies`.

## The decision

There is one rule, `ShardSteward::CanSpare`, in place of three in the steward and one in the holder. It takes the processes that have verified their copies.
`kOutgrownAfter`, the controller's `outgrown` and the holder's own judgement are gone.

That leaves a zone whose only holder is full. It used to leave the placement, so that hand-offs went on inside one zone.

| Option | Why, or why not |
|---|---|
| Leave it out, and let it keep its files | Its copy grows old while writes are acknowledged, and deleting keys never frees it, as it no longer follows the merges |
| **Keep it listed** | Chosen. Installs wait for it, so what is acknowledged stays in two zones, in the log. Writes are refused at the debt limit |
| Let `least_zones=1` delete its files | Operators with two zones may leave that set for good. Another program that filled the disk for 5 s would then erase the copy, which is D13 again |
| A new command | `least_zones=1` already lets hand-offs go on, and `tercet remove` already gives up a node's files. Status names each in its turn |

A holder that is dead, cut off or on a failing disk is still left out if it is its zone's only machine, and keeps its files. A single crash must not stop writes, and no deletion hangs on it.

## Beside 0.3.0

Three fields are new, and an older program may ignore them. An old steward refuses a holder that asks for room, as it refuses any present holder. An old holder does not repeat `verify_from`, so its copy does not count.
Both err toward keeping. An old holder or controller still has its own minute until it is upgraded.

## Cost

One full disk can now stop writes in a cluster whose second zone has one holder. A holder that gives up a stale tree first waits for the others to read the shard once. A holder that restarts half-copied keeps
what merges have since replaced, until it is whole or is let off. Nothing changes on the paths of reads, writes and hand-offs, and nothing was timed.

## What is left

Files that are kept without their manifest serve no reads, and a salvage can't start from them. It sets them aside. So does a holder that loses its saved manifest of a shard that was ever salvaged.

A tester found that deleting did not in fact free the listed holder ([L1](bugs/L1-deleting-never-freed-a-zones-only-holder.md)), and that a nearly full one did not return to the list ([L2](bugs/L2-a-nearly-full-backup-never-got-its-shards-back.md)).
With `least_zones=1` and no room for two trees, the placement did not flap in six simulated minutes of writes.
