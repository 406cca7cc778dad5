# Contradictions in the manual

Area: testing. Kind: check. State: of its time.

A model that listed the promises of 0.2.0 found 24 places where the manual contradicted itself or the code. Another model settled them against 0.3.0.
A sentence was changed only where the program's behaviour is right. Where the program breaks a promise, the promise stands and the bug is open.

"Run" means that the case that first showed it passed on real processes of 0.3.0. For a mended sentence, that case only compares the program with the new wording. The others were read.

| Id | The conflict | Outcome | Checked |
|---|---|---|---|
| K1 | A late write could pass the fence behind a refusal | Program fixed: [W1](bugs/W1-a-pause-lifted-the-fence.md) | Run |
| K2 | An old disk "catches up before it votes", but an image vouches | Program fixed in part. **Open** for two images that nobody can contradict: [D8](bugs/D8-an-old-image-and-a-lost-disk.md) | Run |
| K3 | `Healthy` did not make the next disk safe to replace | Program fixed: [D2](bugs/D2-healthy-with-a-holder-down.md), and `verify` for [unnoticed damage](bugs/D5-a-replaced-disk-had-the-only-sound-copy.md) | Run |
| K4 | `remove` ignored room and zones | Program fixed: [K4](bugs/K4-a-drain-into-a-full-disk.md), [O7](bugs/O7-remove-let-all-files-go-into-one-zone.md) | Run, for room |
| K5 | A second failure "costs only time", but may need a salvage | **Open:** [R17, R26 and part of R36](bugs/R17-R24-R26-R36-two-faults-that-need-an-operator.md) | |
| K6 | A jump of most clocks ended versions early | Program fixed: [W4b](bugs/W4b-a-jump-of-most-clocks.md). Versions may now last longer, and time.md names certificates | Run |
| K7 | A local read went backward after `SCAN` | Program fixed: [W2](bugs/W2-a-local-read-went-backward-after-scan.md) | Run |
| K8 | A walk could miss keys with no error | Program fixed in part. **Open** for a node that is reached late on a new connection, or skipped: [W3a](bugs/W3a-a-walk-missed-keys.md) | Run |
| K9 | `IFNEWER` makes "every" repeat harmless | [Sentence mended](bugs/K-sentences-that-said-too-much.md): a plain `SET` clears the version | Run |
| K10 | A plain salvage "loses nothing", but lost writes over an old image and kept no copy | Program fixed: it refuses if anyone knows of a later commit, and [nodes set aside](bugs/D9-a-plain-salvage-left-no-mark.md) what it dropped. The rest is K2's | Run |
| K11 | `zone_exposed` was 0 with no zones named, and writes went on in one zone | Program fixed: [D10](bugs/D10-writes-acknowledged-in-one-zone.md), and status has `zones`. The promise now says that nodes must [name their zones](bugs/R2-R7-hosts-and-racks-that-nobody-names.md) | |
| K12 | `single_copy` left out logs, and shards that don't serve | Program fixed: [K12](bugs/K12-single-copy-fell-to-zero.md) | Run |
| K13 | Planned changes give only redirections, but scans may be refused | Reproduced, and fixed: [K13](bugs/K13-scans-are-refused-while-many-shards-move.md) | Shown |
| K14 | Any client works "unchanged", but some need settings | Program fixed for node-redis's [errors in a stop](bugs/C3-node-redis-in-an-orderly-stop.md). **Open** with default settings: [C1](bugs/C1-redis-py-keeps-dialling-a-dead-node.md), [C2](bugs/C2-ioredis-automatic-pipelines-in-a-resize.md), [W15](bugs/W15-the-asyncio-client-closes-its-own-connections.md), [R61](bugs/R61-more-exceptions-among-stock-clients.md) | |
| K15 | A backup answers `SCAN` and `DBSIZE` without `READONLY` | Sentence mended: Redis does the same | Run |
| K16 | A start keeps the files of the top | Sentence mended | Run |
| K17 | The bounds on memory left out a lane's queue and spare chunks | Sentences mended | |
| K18 | The directory grows with the keys | Sentence mended, and sizing.md says how much `cache_bytes` it needs | |
| K19 | Deletions pass the "most debt" by a sixteenth | Sentence mended. That a failover passes it too is **open:** [U2](bugs/U2-a-failover-passes-the-debt-limit.md) | Run |
| K20 | Only the leader's `/health` fails for a shard | Sentence mended | Run |
| K21 | A silent connection may wait an hour, and not 60 s | Sentence mended | Run |
| K22 | TLS does not cover an `http` etcd | [Sentence mended](bugs/K22-etcd-in-the-clear.md), and the controller warns | Run |
| K23 | Any two members commit, or two in two zones | Sentence mended | |
| K24 | Placement "knows no racks" | Sentence mended | |

## Promises that read more weakly than in 0.2.0

Each promise of 0.2.0 was also compared with the manual's changes since. Four had lost words that no fix required, and have them back:

- `debt_limit_bytes` had turned from the most debt into the debt at which writes are refused, which would have excused U2.
- Wrong clocks on up to half of the machines change nothing at all. The exception is only for more.
- redis-py works from 4.3.4 on.
- The automatic pipelines of ioredis take keys that have different backups.

These stay weaker, as the price of a fix or because the old words were never true:

| 0.2.0 said | Now | Why |
|---|---|---|
| A planned change gives only `-MOVED` | Also `-ASK` | [W1](bugs/W1-a-pause-lifted-the-fence.md) |
| `-MOVED` names the owner | A node that is cut off names itself or another node | [C10](bugs/C10-clients-never-left-a-cut-off-owner.md) |
| One lost disk needs no operator | It needs a salvage if another member has crashed too, as in a power cut | [D7](bugs/D7-a-blanked-last-write.md) |
| With two zones, some shards may wait for a lost one | All writes do | [D10](bugs/D10-writes-acknowledged-in-one-zone.md) |
| Wait for `Healthy` between disks | Run `verify` too | [D5](bugs/D5-a-replaced-disk-had-the-only-sound-copy.md) |
| The cluster's clock follows most clocks within 4 s | Deadlines may pass up to `keep_versions_for` late | [W4b](bugs/W4b-a-jump-of-most-clocks.md) |
| While no shard moves, a walk gets each key once | Keys repeat after restarts too, and from every node | [W3a](bugs/W3a-a-walk-missed-keys.md) |
| `scanIterator` and a pipeline with backup reads had no warning | Each has one | Open: [W3g](bugs/W3g-scan-iterator-after-a-removal.md), [W11](bugs/W11-a-split-pipeline-misses-its-own-write.md) |
| One option stops redis-py from repeating a write | Not in a plain pipeline | Open: [W9a](bugs/W9a-a-pipeline-repeated-with-retries-off.md) |
| A transaction of up to 64 MiB is served | If the stored values that it uses are within 64 MiB too | [W10](bugs/W10-a-transaction-refused-by-where-its-data-lay.md) |
| A slow link is named after 1.2 s | Up to 30 s later, after a record of over 1 MiB | [R28](bugs/R28-a-large-write-over-a-thin-link.md) |

## Sizing

sizing.md advised 4,096 shards beside a cost of 5.4 µs a write, which was measured with 8. It now gives that, an earlier pair of runs with 64 and 4,096 shards (19 and 27 µs, from
[cheap-shards.md](cheap-shards.md)), and the 25 to 45 µs that a model saw while testing 0.2.0 on shared cores. Nothing was measured anew, as the machine was too busy. `benchmarks/unit_costs.sh` with 4,096 shards on a quiet one is still owed.

## Those of 0.4.0

A model that listed the promises of 0.4.0 found 26 contradictions, and 25 promises that read more weakly than in 0.3.0. The stronger wording is the promise. These verdicts come from reading; each fix's own page says what was run.

| Ids | Outcome |
|---|---|
| K1, K26, K30, K33, K35, K38; V3, V6, V12, V17, V19, V22, V24, V25 | The program was fixed, and the weaker sentence is gone |
| K9, K10, K29, K31, K34, K40, K42 | The program is right, and a sentence said too much. It is mended |
| K2, K5, K25, K27, K28, K32, K39; V5, V7, V8, V16, V20 | Each has a page among [the bugs](bugs/README.md), which says how far it is fixed. The README lists what is left |
| K6; V1, V2, V4, V14, V18, V21 | The price of a fix, which the manual states once |
| V15 | The price of [spreading copies](spread.md), which restores them sooner. It was chosen, and is not restored |
| K41; V11 | Limits of speed, in sizing.md |
| K43 | No conflict: the runbook gives the rule, and the changelog one exception |
| V23 | It seems to have ended with V12: one seed with 1,024 shards had its space back within 70 s |
| [K13](bugs/K13-scans-are-refused-while-many-shards-move.md), [K36](bugs/K36-a-purge-left-a-hole-in-the-archive.md) | The program was fixed |
| [K37](bugs/K37-a-restore-outlasted-its-second.md); the rest of [V13](bugs/V13-keys-expired-late-after-fast-clocks.md) | **Open,** with expected failures. Their pages show that no fix exists |
| [V9, V10](bugs/V9-V10-the-price-of-calm-under-overload.md) | **Open,** with expected failures |
