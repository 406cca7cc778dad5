# Holders rebuild value files

Area: storage. Kind: decision. State: current.

## The problem

A large value crossed the network six times: to the standby and two backups, then to the merge node, and from there to both backups again. A reclaim sent the survivors once more.
The design and the tables here are from the speed work that followed 0.2.0, which was [set aside](patches/after-0.2.0-speed-work.patch). There it cut the network bytes for each user byte from 3.13 to 2.09 on new keys, and from 2.99 to 1.89 on overwrites.

## How a holder gets the same file

| Option | Why not, or why |
|---|---|
| The owner logs a file and an offset for each value, and backups append to that file as records arrive | Memtables must point into open files, each shard needs one open, and a hand-off must wait for its file's end. It does nothing for a reclaim. |
| Backups flush at the owner's boundaries, and so write the same bytes | A backup has twice an owner's shards for the same memory, so it would flush first and never match. |
| The merge node sends a list of ranges to copy | Good for a reclaim only, and a holder that comes late has no list. |
| The new table is the list (kept) | Its pointers give each value's key, place and checksum. One mechanism serves hand-offs and reclaims, no format changes, and the file's hash still decides. |

A backup finds a value among all the versions in its memtables, so later writes of a hot key leave no gap. Gaps come from dead values in a file, from tops that
have spilled, and from damage. Each costs a round trip, so gaps that come close together are pulled in strides that double.

A hand-off can reach a backup before the news that its last records have committed, since backups hear of commits at a slow beat. A backup that is keeping
up therefore waits about 100 ms for them. In 200 simulated runs, 145 rebuilt a file, 121 met a gap and 120 had to wait.

The price is that each holder now reads the values that a reclaim moves, where only the merge node did. At real sizes those reads are cold.

## Checksums

A value is hashed about a dozen times, and we had meant to carry one checksum from the owner to the disk. Measuring first showed that the hash was simply slow:

| XXH3, GB/s on bytes in cache | 508 bytes (a log sector) | 8.5 KB | A file, in pieces |
|---|---|---|---|
| As built, for SSE2 at `-O2` | 7.3 | 8.1 | 9.3 |
| SSE2 at `-O3` | 21 | 18 | 20 |
| AVX2 (kept) | 26 | 37 | 30 |
| AVX-512 | 17 | 45 | 32 |

A second build of the hash, chosen at start-up, makes each pass cost 0.25 µs. That was less than the changes of format would have saved, and each check still covers its own
stretch of the way. An [earlier guess](disk-and-network.md#what-reached-2-million) had put the gain at 1.7 to 2.8 times.

## The port

`Stage` has one more field, which an older holder ignores, so it needs no new version. Room is booked for the whole file before a rebuild starts, as for any copy.
On real processes, with 5,000 overwrites of large values a second for 11 s and 24 merges, the two backups rebuilt 503 MB and pulled 2.4 MB.
