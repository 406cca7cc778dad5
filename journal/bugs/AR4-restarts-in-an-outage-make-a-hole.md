# AR4: Restarts during an outage of the place made a hole

Area: archive. Kind: bug. State: fixed.

**Found by** the model that built the archive, which listed it as a limit.

## How it showed

The place was away, and each node restarted in turn. The seconds of the outage could never be read, though the disks had room for them.

## Cause

A node holds trimmed records for an archive that is behind, but only its RAM said where they lay. A restarted backup also knew only the shard's present members, and never asked the former ones, which held the log.

## Fix

Recovery already reads those records, and then drops them at the memory record of their trim. That record now has the trim's lineage, so recovery holds exactly what the last process held. A node that does not know the time yet holds all of it. Before a backup gives a chain up, it asks every write node and backup.

## Other ways, and wrong guesses

Taking the highest epoch at each index would need no new field. But a node may lack the committed record and have one that never committed, and the archive would then get a write that no client saw.

## Cost

Some 30 bytes for each trim while the archive is on. Release 0.4.0 ignores the field, so it needs no version. The hold is still bounded by a quarter of `debt_limit_bytes`.

## Tests

`ArchiveRestart.*`. All three failed without the fix.

`ArchiveRestartInHaste.*` is the case that first showed the bug, with twice its limit of debt. With the first limit of 16 MiB, four of six seeds still have a hole, and with 24 MiB none. So that outage outgrows the 4 MiB that a node may hold. It has no hole without restarts, since a backup also keeps records in its RAM, and those a restart still loses. The test now runs with both limits. With the first, 7 of 30 draws have a hole, which it allows only if a node's log had passed 4 MiB and status shows the hole.

## Two quick epochs

BK5's test, which restarts both backups of 1,024 shards, then had a hole in two runs of five. In the one whose logs we read, no node held the log of three shards. An opening leaves out the spans that its checkpoint covers. If a node first learnt of that checkpoint from the opening, it trimmed the earlier epoch's records without holding them. It now keeps those spans from the lineage that it knew before, if both have an epoch in common. `HeldForTheArchive.*` shows it. We inferred this cause from the code, and the hole has not come back since.
