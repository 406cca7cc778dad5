# Detailed rules and old figures

The [manual](../../docs/README.md) gives each part's purpose and main rules. These pages keep what it leaves out: the
rare cases, the thresholds, and the figures of earlier releases. They were taken from
[the longer manual](../short-manual.md) at the commit that each names, and are not kept up to date. Their bounds still
hold, unless the manual or the changelog gives others.

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Area | Kind |
|---|---|---|
| [The archive and restores](archive.md) | archive | reference |
| [Benchmarks](benchmarks.md) | speed | figures |
| [The control plane](control.md) | control | reference |
| [The deep levels](deep.md) | storage | reference |
| [Direct clients](direct-clients.md) | gateway | reference |
| [Pauses in failover and resizing](failover.md) | speed | figures |
| [Finding the cause](finding-the-cause.md) | tools | reference |
| [The owners' lease](lease.md) | control | reference |
| [The load generator](load-generator.md) | tools | reference |
| [The log and the epoch change](log.md) | log | reference |
| [A node's memory](memory.md) | storage | reference |
| [Overload](overload.md) | speed | reference |
| [The peer protocol](peer-protocol.md) | gateway | reference |
| [Erasing data](purge.md) | storage | reference |
| [The quarantine of repeated writes](quarantine.md) | gateway | reference |
| [Receipts](receipts.md) | gateway | reference |
| [The full notes of releases 0.1.0 to 0.5.0](releases.md) | tools | reference |
| [The paths of a request, step by step](request-paths.md) | speed | reference |
| [Resizing](resizing.md) | speed | figures |
| [How a salvage works](salvage.md) | log | reference |
| [Scaling](scaling.md) | speed | figures |
| [Scans across shards](scans.md) | scans | reference |
| [Slow and sick nodes](sick-nodes.md) | control | reference |
| [Sizing](sizing.md) | speed | figures |
| [Every field of status](status.md) | control | reference |
| [Tables and their files](tables.md) | storage | reference |
| [Time](time.md) | time | reference |
| [The top levels](top.md) | storage | reference |
| [Zones](zones.md) | control | reference |
