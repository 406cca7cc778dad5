# R17, R24, R26, R36. Two faults together stop a shard that has lost nothing

**Still open.** Each was looked at again beside the fix of [D8](D8-an-old-image-and-a-lost-disk.md), and no change was built.

**Found by** a model reading the project's records.

| Id | How it shows | Why it stays |
|---|---|---|
| R17 | After a power cut, one machine never returns. Its shards wait for a plain salvage. | A write may be on that machine and on one other, which is an old image. The position that the controllers remember is half a second old, so it can prove a loss and never that there is none. After an orderly stop the two logs are exact, but a cold copy of them and of etcd would look the same while the third knows a later epoch. |
| R26 | A second member dies in the 2 s before the first is replaced. | Two of three are gone, and may hold a write that the third lacks. Replacing at once shortens the window and does not close it, and [costs the pace](../pace.md) that keeps a failover from stalling other shards. |
| R36 | The only copy of a record that was never acknowledged is damaged, and another member has restarted. | That member may be an image that had the record, as in R17. A plain salvage frees the shard. |
| R24 | A zone is destroyed, an epoch names two of its processes, and its owner restarts. | Only the owner's memory knew that the epoch never opened. On disk it looks like two lost members. A synced note before each opening would close this, at one more sync in every failover. |

**Test.** `test_shards_serve_after_a_power_cut_from_which_one_machine_does_not_return`, in `tests/known`, is expected to fail. The other three have shown only in the simulator, and have no such test.
