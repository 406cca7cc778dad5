# HL1, HL2, HL3, SP1. Gaps in the fixes of switches and of status, and paced scans of far holders

**Found by** models acting as testers. **Open,** and no fix has been tried. The causes come from reading.

| Id | How it showed | Cause | To try |
|---|---|---|---|
| HL1 | A take-over was interrupted and overruled, and its standby was kept. After a `demote` it took over, and a plain `promote` then opened the source too. Each site took 200 of 200 writes. | `Follower::OnNews` prefers `kDemoted` to `kDeaf`, so the standby opens with no fence that binds. | Leave the term's fence in that case too. |
| HL2, the rest of AR5 | Clocks were set back and confirmed twice while the follower was away. It then waited on a hole. | `Chain::fell_from` keeps only the last fall. | Keep each. |
| HL3, the rest of D2 | Four seconds after a stall of all nodes, every holder was paused. Status counted all shards as serving, and `salvage` exited with 0. | `FilesOutOfReach` ignores `absentees.silent`. | Count them. |
| SP1 | With holders 20 ms away, 50 writes a second to another key turn a scan of 2.9 s into `-OVERLOADED`. | Probably the pages of 256 rows in `ScanPace`, each of which costs a round trip. | Pace the work, and not the fetches. |

Only SP1 has an expected failure, in `tests/known/test_rests.py`.
