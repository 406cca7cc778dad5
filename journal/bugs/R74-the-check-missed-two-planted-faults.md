# R74. `tercet check` missed two planted faults

Area: testing. Kind: bug. State: fixed in part.

**Found by** a model reading the project's records.

**How it showed.** Before 0.1.0, runs of 70 s passed with a scan that ignored conflicts, and with a backup that trusted its proof for 2.5 s.

**Cause.** As far as we can tell, the histories held no wrong answer: the checker reports both when they do. A backup must be polled in the half second in which it is too old. A scan goes wrong only if one
owner's cut is held up after the round trip has been measured, and two writes fall between the cuts, one after the other.

**Fix.** The probe runs a relay beside its random requests (`tools/probe/relay`): writes to eight slots in turn, constant scans of them, and constant local reads. Both faults were planted again:

| Run | Scan ignores conflicts | Proof lasts 2.5 s |
|---|---|---|
| `Relayed.*`, two new scripts in the simulator | Caught | Caught |
| 200 seeds | 4 caught it | 3 caught it |
| 200 seeds with a first form of the relay | 10 | 10 |
| `tests/faults/test_scans.py` | Caught, with dozens of torn scans in each run | Not run |
| Real processes, with the relay | **Missed** in six runs of slow links, stutter and brief cuts | Caught in all three runs of `test_node_is_cut_off` for a backup |

The one report from real processes that we read rested on the random requests, so those runs may not need the relay.

**Cost.** About 170 more requests a second from each probe. The relay doubled the time of a seed, so seeds run without it.

**What failed.** A link that is steadily slow showed nothing, as the hold grows with the round trip. Nor did brief cuts of a fast one, which stall a scan's first message and not its cut. The script needs both.

**On real processes,** the relay rests for 50 ms after a scan of about 1 ms, so a cut link seldom finds one between its steps. `test_scans.py` scans on four connections with no rest, and drops what the gatherer sends to one owner for 150 ms. It goes on until five such cuts have each caused a conflict.

**Absent keys.** The checker followed a read only to a write that was sure to be its source, and left the others to the search of each key. So a scan could miss a row that moved between two keys, if each was deleted several times meanwhile. It now demands one instant at which all such keys can have had
the values that were read (`CheckUntracedReads`). `Checker.AScanMustNotMissKeysThatWereNeverAbsentTogether` and `RandomHistory.OfOneReadOverRepeatedValues...` fail without that.

**What is left.** That instant is judged by times alone, and for one operation at a time. Two reads that each fit, but need opposite orders of overlapping deletions, still pass. An exact check across keys is NP-complete.

**Three more gaps of the probe** were closed with this. It ends with a walk that must be whole, as does each seed. It follows four `-ASK`s for a request, and no more. And it keeps a connection that got `-CLUSTERDOWN`, to see that the node closes it
(`tools/probe/fence_watch`). Of 200 seeds, 78 failed with a node that ignores `ASKING`, and 2 with one that never closes a fenced connection.
