# UC4, TS1. A doubt about the time changed new deadlines, and `confirm-time` could confirm the wrong clocks

Area: time. Kind: bug. State: fixed.

**Found by** `TimeSeeds`, which steps clocks and stops clusters at random, and judges every key by the true time. Six of its first 20 seeds passed. A model acting as tester found UC4 too. **Fixed.**

**UC4, the rest of V13.** A lock of 5 s that was taken while the clocks were a year ahead lived for a year once they were right. After a step of over a day in a running cluster, it was the other way round: `confirm-time` ended such keys at once.
In a doubt there are two times, and nobody yet knows which will stay. So a relative expiry, and a `TTL`, is now refused if the doubt is over a thousandth of it.

| Option | Why it lost |
|---|---|
| Count from the steady time | It is exact until the clocks are confirmed, and then loses acknowledged writes. |
| Count from the later time, as before | It loses nothing, but a lock or a session outlives its deadline by the step. |
| Mark such rows, and move their deadlines when the doubt ends | It is exact, but changes the format of every entry. |
| Refuse every relative expiry | A step of 3 s would stop all readings that expire, until an operator comes. A thousandth is what a boot clock may be off by anyway. |

The first version looked only at what a command wrote, so `EXPIRE` with `LT` answered 0 by the doubted time (GT4, from a model acting as tester).

**TS1.** An operator put fast clocks right and ran `confirm-time` within two seconds. The nodes had not yet polled, so they confirmed the fast time, and every key expired. In a large cluster that window is minutes.
A node now asks the other machines again when the order comes, and obeys only once the time that it shows agrees with those answers.

**Cost.** Short expiries are refused in a doubt: after a stop of over a day until `confirm-time`, and for up to five minutes after a stop with a machine missing. `confirm-time` takes a second longer.

**Tests.** `TimeSeeds.*`, of which 300 seeds passed; `DoubtedTime.RefusesEverySpan*`, `DoubtedTime.AConfirmationJustAfter*`.
Three older tests set a short expiry in a doubt. Two now assert its refusal, and each sets its key before the step or with a long life.
