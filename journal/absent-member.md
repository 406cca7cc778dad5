# Going on without an absent member

Area: log. Kind: decision. State: off by default, as `trust_disks`.

This was the default in release 0.4.0, and it [lost writes](bugs/KN1-a-shard-went-on-without-the-last-copy.md). It now takes the setting `trust_disks`, and [the alarm](bugs/V22-the-last-half-second-raised-no-alarm.md) has changed too.

## The problem

After a stop of the whole cluster, one write node of three that did not return left 44 of 64 shards waiting for an operator. The operator could only run a plain salvage, which lost nothing.
The wait had a proof ([R17](bugs/R17-R24-R26-R36-two-faults-that-need-an-operator.md)): a present member might run on an old image, or have lost its last write, and nothing could tell.
The same blindness lost writes in [D7](bugs/D7-a-blanked-last-write.md) and [D8](bugs/D8-an-old-image-and-a-lost-disk.md). So the cluster first had to be able to tell, nearly always.
[The manual](details/log.md#marks) has the rules and what they assume of disks.

## Marks

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a mark name? | A process and a position. Each start notes where the last process's log ended | The node's position alone. A node on an image soon writes past the mark, and passes at its next start (`NO_END_FOR_EACH_PROCESS`) |
| Who compares? | The new owner, with the seals and the questions to holders that it already sends | The node at its start. It would wait for peers that the shard does not need, and its image names yesterday's peers |
| How does it travel? | From a member to the owner, and on to the epoch's members and holders | Directly. A standby has no link to the merge node, and large fleets would need about three times the links |
| Where is it kept? | In a file of its own | In the log. Storing a mark would move the keeper's own mark, and an idle cluster would never fall silent |
| How fast? | At once while a credit of 100 rounds lasts, and then every 100 ms | A plain beat. An image taken just before one write to a quiet cluster would pass |

A position must never fall on a true disk. It could: a full disk removes its last segment, and the next start used that number again. `node/segments` now keeps the highest segment that was freed.

## The end mark

A direct write and a sync after each chunk would double the log's disk operations. But a chunk is already the trace of the one before it, since a gap before a good chunk is damage. Only the last needs another.
So the log's thread writes 16 bytes into the kernel's cache after each sync, and another thread syncs them once the log has been quiet for 32 ms. Under a stream that is no sync at all.
The write and its `fstat` took 2.2 µs in a tight loop on a busy machine. The effect on commit latency was not measured.

The write comes before the acknowledgement and not after it, so a killed process always has it. Handing it to another thread would cost more than the write.

## The wait

The leader waits 45 s. A member that returns in that time settles the matter with no assumption. The owner counts too, so a new leader does not start again ([M2](bugs/M2-the-wait-for-an-absent-member.md)).
It then gives a waiver of its own kind, so that the next owner checks the marks again: a member may have restarted on an image in between.

## The alarm

The first idea was to alert whenever the late member's log is longer. That fires after nearly every power cut under load, since an owner has usually synced a batch that nobody else has (`NO_STORED_COMMIT`).
Followers therefore store their commit positions with the marks, and the salvage's checkpoints say where the kept log ended. That also keeps a late member from setting aside records that the shard has.

## What went wrong on the way

- Marks did not outlast a restart at first. The file was encoded in one argument of a call and moved from in another.
- An image that was caught made its shard wait 45 s even with all members present, where 0.3.0 went on at once. An existing test showed that. One contradicted member beside two confirmed ones now needs no wait.
- Scripts in which all processes stop at one instant passed. With stops spread over up to 3 s, under load, 12 of 240 seeds failed, most with a shard that still waited. Its last epoch had two members and a witness, or was a proposal,
  and named a process that had stopped before it told anyone. A witness holds no record, and nor does a member that never joined, so they need no mark. A member that stopped in order has better proof than a mark.
  And a process's first mark is now stored at once. After that no shard waited in 840 seeds (`RaggedStop`, of which the suite runs 16).
- The first model followed every member's marks, and did not end in five minutes. Following only the disk that may fail leaves 4.4 million states and 15 s. Each of its eight variants fails.
  It covers the three members of one epoch. The exemptions of the last point were at first reasoned and simulated, and not modelled.
- One of them lost a write, since an image also says that it never joined ([M1](bugs/M1-an-image-said-that-it-never-joined.md)). One is now gone, and the others ask for every keeper's answer. The model has that rule, in 16 million states.

## The price

A write is now lost with no operator's act if one of its copies is absent, the other disk goes back, and no peer that answers has a later mark. Before, the operator's salvage lost the same write.
A shard may also go on with a history that a salvage gave up, if etcd has forgotten that salvage and all who know of it are away. That took three old members, and now takes two.
Holders set a few files aside as after any plain salvage ([X42](bugs/X42-a-plain-salvage-sets-files-aside.md)), and an operator must delete those before removing the node.
