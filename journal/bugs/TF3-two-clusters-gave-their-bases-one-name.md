# TF3: Two clusters gave their bases one name

Area: archive. Kind: bug. State: open.

**Found by** a model that tried [the fix of TF2](TF2-two-histories-in-two-chains.md) on two real clusters.

**How it shows.** A stopped cluster and an unprepared copy were started together, 14 times. Five seconds later, four exports were not refused, and three of those had shards of both. After 25 s more all four were refused, and both clusters had stopped archiving.

**Cause.** A base is named by its manifest's version, its index and its second. Idle clusters that start in the same second agree in all three, so one's base replaces the other's. The catalog knows a chain only by its bases, and so sees one history in each shard. The loser's audit then begins another chain, which shows the fork. If both stop before that, it never shows.

| Option, only reasoned | Why not yet |
|---|---|
| The chain's id in a base's name | It is the cure, but it changes a stored form, and every reader of names and marks. |
| Count the log of chains that have no base | A copy that starts a little later leaves such log, and then stops by itself. That would spoil an archive that is sound. |

**Test.** `tests/known/test_archive.py`.
