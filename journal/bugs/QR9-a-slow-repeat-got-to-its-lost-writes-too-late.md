# QR9. A slow repeat got to its lost writes too late

Area: gateway. Kind: bug. State: fixed.

**Found by** `GatewayLostCalls`, at about one seed in a hundred. A tester (a model) traced it, and showed it on real processes.

**How it showed.** A client on another machine takes over ten seconds to send a pipeline, which is lost. The repeat begins at
once, but gets to the writes that ran only as their fence ends, and they run twice. On real processes, 11 s of reads came before
200 `INCR`s. With 3 s of reads they were refused. In the seeds, a lost `MULTI` had kept the start of the first call from running.

**Causes.** An [attempt](../exact-repeats.md#when-a-fence-ends) that began under a fence stays under it. Its rules assumed that
a repeat is refused from its start.

| Rule | Why it failed | Now |
|---|---|---|
| An attempt goes on to the next piece while most of its writes are refused. | The writes before the first refusal outweighed those behind it. | They don't count. |
| Otherwise a new one begins. | So one began at each piece of reads, and the last after the fence had ended. | The pieces up to the first refusal are its *lead-in*, which is covered if it began under the fence. |
| It ends once it has had more refusals than writes were lost. | Refusals for a lost `MULTI` counted too. | Only those of equal writes do. |

A lead-in must have no guarded write. It may have 8,192 if a quarantine had refused a pipeline of the lost connection, since
that part runs in the repeat. The third cause showed only once the other two were mended, in one of 192 runs.

**Not chosen.** To allow any lead-in its 8,192 writes: a busy innocent client would meet late refusals after every loss. To
lengthen the fence by the time that the lost call took: that would refuse the sender's other connections too.

**Tests.** `GatewaySlowRepeats.*`. Two of them hold that innocent clients are still free after ten seconds.

**Cost.** A remote client that begins to send large pieces under a fence, and never pauses for 400 ms, may have an equal write
refused for up to a minute more, if all before it was such a lead-in. A connection's state in a reload has four more fields.

**Since then.** If an outage kept the start of the lost call from running, the repeat's end still ran twice. [QR10](QR10-a-slow-repeat-with-gaps-or-small-pieces.md) mends that, with a count in place of the lead-in.
