# When one backup stands in for another

Area: archive. Kind: decision. State: current.

## The problem

A shard's next backup ships it while the first is cut off from the repository. A backup counted as cut off once a write had taken 2 s. After an outage every write does, so all backups shipped all of their shards, on one link ([ARC1](bugs/ARC1-a-backlog-counted-as-a-stall.md)). Each such write also made the backup search the repository for its chains again, which fed [WIDE1](bugs/WIDE1-WIDE9-each-backup-read-the-log-of-all.md).

## The rules

1. **A write is stalled if no byte has moved for 2 s** (`LogHeadway`). Bytes that an earlier try of the object has sent don't count, so a store that takes each body and then refuses it is a stall.
2. **A backup also asks for help if it loses ground:** it has a backlog, and has shipped less in 10 s than its shards logged. The bytes of the write under way count, and its end is not awaited ([TE1](bugs/TE1-nobody-stood-in-for-a-thin-link.md)).
3. **Only a backup that has had neither trouble for 4 s begins to stand in** (`StandIns`), and it gives up if it loses ground itself. After an outage that all shared, nobody stands in. If more than four backups have been cut off in the last minute, it takes a second for each of them.
4. **A backup searches the repository again only for shards that are likely to have had a stand-in.**

A socket takes megabytes at once, and a folder takes everything into its cache. So S3's sockets keep at most 128 KiB unsent (`TCP_NOTSENT_LOWAT`), and a log object in a folder is written back a megabyte at a time. What a proxy has buffered can't be seen. Rule 3 covers that, since backups that share a proxy share the false stall.

## Figures

Clients wrote 4 MB/s, the link carried 6 MB/s, and the repository was away for 10 s. The link needs 20 s for that backlog.

| | The lag was under 5 s after | Bytes sent for each byte owed |
|---|---|---|
| Release 0.6.0, by the tester | Never. It was 47 s after 90 s. | About 2 |
| These rules, two runs | 22 s and 18 s | Not known, since the busy machine slowed the clients. The test with a load of 70% demands under 1.5. |

## Other ways

These were reasoned about, and not built.

- **Smaller objects,** as the tester proposed. They only move the limit: with many backups on a thin link, or one value of 16 MiB, any object takes over 2 s. Large ones also go to S3 in parts side by side. On a link that is faster than the writes, each object is smaller than the last anyway.
- **Rule 1 alone.** A backup whose own link is slower than its writes moves bytes for ever, and nobody would relieve it. The old rule did, so rule 2 keeps that.
- **Standing in only with no backlog of one's own.** A backup that is truly cut off would then get no help from one that is slow but gains ground.

## Cost

A backup on too thin a link of its own is relieved after 10 s or more, and not after 2 s. If two backups are cut off and one recovers, it stands in for the other 4 s later than before, or up to a minute if many were cut off.

## Wrong guesses

At first 4 s were enough for any number of backups. That held with 48. With 96, and a mock that was short of CPU at first, the archive became readable and then fell two minutes behind, with 63 reads of each log object. We infer that the crowded store stalled each backup now and then, and that each stand-in's search for its chains crowded it more. With the longer wait, the lag stayed within 4 s at 1,700 requests a second, and within 7 s at 850, which kept the store full throughout. Each was one run.

The first test of this passed on release 0.6.0. It measured the backlog by the bytes in the store, which the duplicates filled. It now goes by the lag.
