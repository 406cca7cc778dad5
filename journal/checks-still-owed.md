# Checks that the fixes of 0.3.0 have not had

Each group of fixes should be attacked on a real cluster by a model that did not write it. Such testers found a new bug in every group that they were given, mostly a regression, so the groups below probably have some too.

| Fixes | Attacked |
|---|---|
| Full disks other than H9, H14 and H26 (H10, H20, H21, H27, R18, R33, R34, R45) | No |
| What testers' finds led to last (C11 to C14, W16, S13, S14, D11, D12, H29 to H31, O36, O37, W3h, R43) | No |
| Hung disks and overload (H12, H17, R16, R31, R53, R57, X16) | No |
| O33, O34, R21, R41, H22, O3, O4, O27, O29, O30, H19, R60, R62, R5, D3, D6, Y1 to Y3, W8, W14, C4, C5, C7, S1's floods, the alert rules | Only by reading |

A tester's deadline should count from its own start. Seven that were given times of day once began after them, and ran nothing.

## Changed tests

A second reader called these weaker, and they are not mended:


## Leads

None of these has been tried.

- With owners of 0.2.0, a thousand shards and a busy disk, status once never returned to `Healthy` during an upgrade. Starved cores were not ruled out.
- `remove` twice returned with `single_copy` above 0, probably during a later move for balance.
- A former backup that returns on an empty disk may be preferred to a whole former merge node (X17).
- With 4,096 shards, `CLUSTER SLOTS` still lacked slots in 5 of 27 creations, probably between two batches of proposals (W3h). No walk has missed a key by it.
- Scans of one tag take a round trip for each step, and were 7 to 10 times slower than in 0.2.0 with holders 5 to 8 ms away.
- A backup whose link holds, but is too thin for its files, never sheds them. That was seen only in the simulator (H44).
