# FW3. A fault made django-redis count by itself

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model), who tried to break the fix of [FW1](FW1-FW2-frameworks-that-hide-a-refusal.md).

**How it showed.** Sixteen threads called `cache.incr` on three keys, with one fault in each run.

| Fault | Before | After |
|---|---|---|
| Another connection of the program ends with one `incr` unread | That key ended at 2,231 after 3,431 calls. None raised. | Exact. Its calls raise for 10 s. |
| The gateway stops and starts | The keys ended at 5,340 after 6,869 calls that returned. | Exact |
| All write nodes pause for 12 s | 16 numbers were given out twice. No call raised. | None twice. The 16 calls in doubt raise, and so do later ones for 8 s. |

Kills of one write node at a time did no harm, since receipts hide them.

**Cause.** The library takes every `ResponseError` of its script for a value that is no integer, and counts by `GET` and
`SET`. So it also hid `-CLUSTERDOWN`, and the quarantine's refusals, which name only the script and let that `SET` pass.

**Fix.** It raises only what redis-py takes for a failed connection. So a known script that surely has not run gets its
error behind `-LOADING` and a space, and one that may have run ends the connection. Both mean what they always have.

| Other way | Why not |
|---|---|
| `-LOADING` for all | It promises that the write was not applied |
| Hang up for all | Each hang-up quarantines that connection's recent writes, so two counters could keep each other refused for good. That was reasoned, and not tried |
| Refuse the `SET` that follows | It may come on another connection, and after three reads that each wait out the outage |
| A reply that redis-py can't parse | It is loud and never repeated, but it is not the protocol |

**What it costs.** A counter now raises during a quarantine, as `INCRBY` does. A library may repeat a pipeline after
`-LOADING` and a space, as it would after a lost connection. django-redis sends its scripts alone.

**Limit.** While an owner or a gateway still runs 0.6.0 or earlier, the library counts by itself as it did then.

**Test.** `test_its_counter_raises_in_an_outage_and_in_a_quarantine`.
