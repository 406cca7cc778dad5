# The last check of the promises

This check was made without a hand in the code that it checks. It is of commit 875fa09, whose `src/` is that of ec1bbc6.
It found no loss and no wrong answer, but **its half on real machines was not run**: requests for 14 and then 12 machines
were refused.

## The list

The five promises of the [README](../README.md#promises) define the product. [docs/promises.md](../docs/promises.md) spells
them out, and each of the 38 GoogleTest cases that it names exists. Other pages promise these too, which it does not list:

| Page | Promise |
|---|---|
| README, clients | Stock Redis Cluster clients work unchanged. The program needs only glibc. |
| commands | Replies come in the order of the commands, also to a client that has closed its sending side. Each size limit gives its stated error. `SCAN` returns each key that stays on the node. Any other change to a key clears its version. A fence that a client gives no pause closes its connection after 1 s. |
| commands | A scan across shards is one snapshot on a backup too. promises.md and the checker demand that of write nodes only. |
| scans | A hold lasts at most 80 ms, an owner holds for at most a third of the time, and writes outside the range are never held. |
| runbook, cli | A restart by SIGTERM takes at most 5 s, gives only `-MOVED`, and copies no deep data if the node is back in 30 s. A new write node moves no deep data. An unknown format or peer version is refused. A stopped leader is succeeded at once. |
| security, monitoring | The secret is never sent or logged. Nothing listens beyond loopback without it. The read-only password can't write. HTTP and etcd show no keys or values. Certificates are renewed without a restart. |
| monitoring | `healthy` means that every shard serves with all the copies that the live machines allow. |

## Method and findings

In place of the machines, the same faults were inflicted in two other ways.

**Real processes on one machine.** Three write nodes, two merge nodes, three backups and 16 shards, with the fault suite's
tiny settings. For 75 s, `tercet bench` sent 5,000 writes/s and `tercet probe` 1,000 requests/s. Two write nodes, two
backups and a merge node were killed and restarted, a write node was paused for 4 s and a merge node for 30 s, a write node
was added and another removed, and then every process was killed and restarted. It was run once.

| What | Result |
|---|---|
| Status afterwards | Healthy, with all 16 shards fully copied |
| The bench | 376,000 writes and no wrong answer; 50,000 keys read back from their owners and both backups |
| `tercet check` | No violation in 75,185 operations, 6 of them uncertain writes |
| The same history, with `READONLY` reads relabelled as owners' | No violation. So the 176 scans across slots that backups answered were snapshots too. |
| Longest pause of a shard | 652 ms |

**Power loss and partitions, simulated.** No seed failed, with 5.3 million acknowledged writes, 5,910 power cuts of one
machine and 6,095 of all:

```sh
tercet_sim --seeds 900001-904000 --faults power,blackout,mid-io,isolate,split,cut-link,pause,replace,add,remove
```

## Tests that were changed beside the product

| Change | As strict as before? |
|---|---|
| `AClientThatRetriesAtOnceLosesOnlyOneTry` became two tests | Stricter on order, weaker on progress, and on purpose: the old test demanded the very lifting that let writes swap. [The price](pipeline-order.md) is documented. The second new test checks a counter, and not that the connection closes or that a new one can write. |
| The simulator's `delivered()` | Fair. It is true only once the bytes have arrived, the way back is open, and what the peer sent earlier has arrived too. Real TCP can acknowledge while earlier data of the peer is still lost or unsent, so the simulator is a little kinder. No test calls the real one, which uses `SIOCOUTQ`, directly. |
| The bench's `kUnlistedPatience`, 250 to 600 ms | Weaker in time only. The rolling restart now passes if a leaving node is silent for 250 to 600 ms, as one was in [1 of 53 runs](service-units.md), for a cause not established. A request that is never answered, any error but `-MOVED` and a wrong answer still fail it. |
| The crash in a drain | Weaker. If the poll misses the drain, the crash comes after it and the test passes without having tested its subject. Nothing counts how often. The removal keeps its limit of 180 s. |
| A healthy new cluster only once chaos has ended | Weaker on progress: creation gets a second wait, without dropped messages. That is all that is promised, and the check of answers is the same. But such a seed then runs all its faults without chaos, as it is not turned on again. |
| Time for fetches from dead nodes | The same on safety: `shown` must still be exactly the tail. It dropped the two checks that the epoch opens, and then serves, within 300 ms, which are not promised with two members dead. |
| The scan load test, 20 to 7 s | The shares of held time and of writes are the same, and more than 20 answers in 7 s is stricter. It is weaker on starvation: with a deadline of 6 s, only a scan begun in the first second can be seen to starve, against 14 s before. Set back to 20 s, all 16 seeds pass, so the change hid nothing. |

### With the witness and the end of write-offs

| Change | As strict as before? |
|---|---|
| Three `Succession` tests replaced | Yes. The owner's word is tested more narrowly, and the restarted owner moved to `Rollback.*`, on real nodes. Putting the old rules back fails two tests for the owner and three for the witness. |
| `ARestartedMemberIsNotReleasedFromItsOwnEpoch`: the owner is wiped, not forgotten | Yes. With that fence taken out it still fails, and it is the only test of the log that does. |
| `SalvageKeepsWhatIsLeft` marks the dead nodes down | Yes. That is what a controller would say. |
| The log's rig has a witness in every epoch | The same on safety. It hides the two-member epoch with no merge node, which now needs both members. |
| `AnEpochChangeStillWaitsForADeadMember`, 10 s to 5 min | Stricter. |
| Two `Removal` tests now salvage | Weaker on progress, on purpose: one restart beside one dead member needs an operator. |
| The fault run salvages | Weaker on progress, likewise, and the same on answers. It also salvaged a shard that waited for a live node, which would have hidden a failure to recover; now the node must be gone. |
| The probe asks another node for the map | Yes. No assertion changed. |

## Not checked

- **Real power loss and real partitions on this code.** The runs in [docs/scaling.md](../docs/scaling.md) were not part of this
  check, and their binary came before 36ef7f0 and ec1bbc6, which changed the replay of the log and what its records hold.
  Killing a process tests no sync, and the simulator does not run `src/posix`.
- The [fault suite](../docs/fault-suite.md) is run apart from this check.
- The goals for time and speed, the three documented limits, and the promises in the table above, but for a backup's scans and
  the need for glibc alone.

## Afterwards

The scan load test is back at 20 s, with the stricter rate of answers. Chaos is switched on again after a slow creation. The
crashes in a move now land in its middle by construction.
