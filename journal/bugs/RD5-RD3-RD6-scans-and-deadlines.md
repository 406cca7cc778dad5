# RD5, RD3, RD6. Scans judged deadlines at the wrong moment

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester of reads. **Fixed.**

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| RD5 | A scan that a pause held up showed a lease beside a write sent 2.9 s after its deadline. | It judged deadlines by the time of its arrival. | It judges them by the moment of the cut that succeeded. A stamp serves for 500 ms, also for a repeated read of one shard, and no round begins after the scan's time is up. |
| RD3 | A scan of one live key failed as over 64 MiB, for good. | Only an answer was searched for deadlines that had passed, so a refusal never had the time logged. | That refusal has the time logged, and the read is made once more. |
| RD6 | Scans of a range that nobody wrote put off commits elsewhere. | Every stamp counted as a write in every range. | Owners report the highest stamp of the cut. Only if it passes a deadline on the page is the scan repeated, and then stamps are held as before. |

To judge by the time of the answer would need no word from the cut. But a scan that reads for a second would never end while keys keep expiring.

Seed 615 of the [first sweep of expiry](../expiry.md) showed a value 9 s after its deadline. A scan's wait is RD5's cause, and an unknown time is EX1's. That seed runs differently today, so which it was is not known.

**Cost.** A read that really is too large is made twice, and logs a stamp in each of its shards. A scan whose page meets a stamp fetches twice.

**Tests.** `ExpiryInTheTop.*`, `Expiry.ExpiredValuesDoNotMakeAReplyTooLarge`.
