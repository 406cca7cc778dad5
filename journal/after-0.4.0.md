# The work after 0.4.0 that was set aside

Area: tools. Kind: decision. State: set aside, and ported in part.

[One patch](patches/after-0.4.0.patch) against 72d5279e holds work that never passed CI. Its last state does not even build: `tests/fuzz/xread.cc` binds three names to a struct of four fields.
Speed work, a feature, a new manual and fixes of lost data were all in one change, and the last full check ran well before its end. So the fixes were lost with the rest.
Release 0.5.0 starts again from 72d5279e, and takes over only fixes, each with its test.

| In the patch | What it gave | In 0.5.0 |
|---|---|---|
| A change feed, read from the archive with `XREAD` | A tester found three silent misses in it, which were fixed | [Since 0.6.0](feed.md) |
| Gateway threads that are added by load, a new order of a loop's turn, and cheaper shards | With 1,024 shards, 157,000 to 181,000 writes per core-second through a gateway, against 114,000 to 122,000. In single runs on a busy machine, a sudden surge was served at a fifth of the old rate, and values of 1 MB up to 2.3 times slower | No |
| The manual, rewritten in 29,000 words | A new reader could follow it | No |
| A fence of the old site after a promotion (LX1) | It left 2 s in which both sites took writes, and a drill closed the live source | Done another way, as KN2 |
| Fixes of PU2, OX1 and R31, narrowings of O1, O23 and O35, and a floor for the judge of slow nodes | The fix of OX1 was partial, and the fleet did not show that the floor helped | All but those two |
| Journal pages on all of these, with their own patches | | Only [the fleet's](fleet.md) |

## What the fleet measured

On 75 machines, that code held 2 billion keys at 2 million writes a second for ten minutes, through the loss of a machine of each role and of the leading controller.
It served again a minute after a power cut, and a sample of 400 million keys had no wrong answer. Write p99 was 1.6 and 7.1 s in the two runs, against a goal of under 50 ms, and a killed owner paused its slots for 3.4 and 6.1 s.
In the second run a failover cascaded for 54 s, and `RANGE` took seconds after any move. Release 0.4.0 has the code behind both.
