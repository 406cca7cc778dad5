# CM1. One small transaction stopped every write node in turn

Area: speed. Kind: bug. State: fixed.

**Found by** a model acting as tester. 12,000 `INCRBYFLOAT`s on `1e4900`, in one transaction of 0.5 MB, got all three write nodes found down.

**Cause.** Each step parses and prints 4,900 digits, which takes 0.5 ms or more. Every bound counted bytes. The gateway then carried the transaction to each successor.

**Fix.**

- A transaction may have 100 steps on numbers of over 100 digits. Past that it is refused whole.
- The time that deciding a write takes counts toward the length of the loop's turn, so a pipeline of legal ones lets heartbeats through. The next tester found that it still held other writes up for 3 s (FG6), as it was first in every turn. So after a decision of over 20 ms, its slot steps aside for as long again, up to 100 ms. Our first try hung: a write that went aside as it arrived woke nobody to look at it again.
- A scan, or a request of over 16 KiB, is not sent to a third owner if two have lost the shard while they held it. Short plain commands still are: those that were under way beside it would otherwise fail with it.
- Reading the table of commands showed one more of the kind: each key is matched with each of its user's patterns, so 64 MiB of keys and 40 patterns take billions of steps. A command or transaction now has 16 million.

**Not chosen.** Refusing numbers beyond a double's range is simpler, but Valkey takes them.

**A bug of that fix.** At first every transaction counted, and all that was kept from a third owner got `-UNCERTAIN` at once. About one gateway seed in 800 showed it, with a transaction of a few bytes.
Small transactions now pass as small commands do, since the bounds above hold for both. For a large write the third owner is asked only for the receipt. That needed no new message: a write in doubt with no command is a probe, which nodes already answer from the log.
If it never ran, neither did any write behind it, so all get `-CLUSTERDOWN`.

**Cost.** An innocent large write that is under way at two owners as each dies may get `-CLUSTERDOWN` before its deadline.

**What is left.** The costliest legal request that we found is an `MSET` of 65,536 keys of 950 bytes that differ only at the end. On a crowded machine it takes 0.7 s of its owner's loop in all.

**Tests.** `test_costly_requests.py` gives every command its costliest input, at a node and through a gateway. `ThirdOwner.*`.

**Seen to fail** with the program of 72d5279e: the three tests of long sums and of patterns. In a build that sends anything to a third owner: `ThirdOwner.DoesNotGetALargeWrite*`.
