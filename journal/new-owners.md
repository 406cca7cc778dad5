# Why a new owner is slow for a minute

Area: scans. Kind: decision. State: current.

## The problem

In [run 3 of the fleet](fleet-of-0.6.0.md), two write machines joined an overloaded cluster. For a minute their commits
had a p99 of 0.3 to 1.2 s, against 0.2 for their peers.

## What a new owner does that others don't

This is a local trial, and so only a hint. A fourth write node joined 32 shards with 1.5 million tags, at 60,000 writes a
second of the rollout mix, on a busy machine.

| Suspect | On the new owner | On an old one |
|---|---|---|
| Lookups, for each write | 25% in its first two seconds, and then 4.5% | 2% |
| Its loop's busy time, while it [lists its tags](tag-lists.md) | 61 to 71%, for 7 s | |
| The same afterwards | 32 to 44% | 37 to 47% |
| Its loop's CPU, then and afterwards | 0.29 and 0.18 cores | |

The listing costs about 3 µs a tag, and the profile shows the sorted set and the pages. An owner of run 3 had 1.5 million
tags. At one page of 1,024 for each round trip to a holder, that lasts about the minute that was seen. Scans get a fifth
of a full loop by design, and the listing counted as one. A loop that is full without it then falls ever further behind.

So the listing is the likely cause. The long commits themselves did not show here, where the loop had room.

## The change

While the loop is over 70% busy with other work, the listing rests for 100 ms between pages (`ListingPace`). By arithmetic it
then takes 3% of the loop, and 150 s for those tags. Meanwhile each scan across shards searches the unlisted shards whole,
which took 30 ms here against 8. The listing does not rest if over 64 shards lack one, as scans then wait for it.

**Its gain is not measured.** In two pairs of local runs, at 120,000 and 280,000 writes a second, the new owner's loop stayed
under 65%. So the listing hardly rested, and the programs did not differ. Only a simulated full loop has shown the rests.

The lookups were left alone. They end when the meters' clocks pass the [ceiling](version-ceilings.md) of the run that was handed over.
