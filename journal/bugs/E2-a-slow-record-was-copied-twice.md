# E2. A record that took long to copy was copied again

Area: speed. Kind: bug. State: fixed.

**What happened.** After a power cut, only the owner had a record that took 40 s over a thin link. The shard should have served after those 40 s, and took 80.
`SlowTransfers.ARecordThatOnlyItsOwnerHas...` failed in 2 of 400 timings. No data was lost.

**Cause.** The copy filled the owner's link, so the owner was judged slow, and the proposal was replaced. The new owner's seal waited for an answer that was queued behind the record.
So the record arrived when no epoch wanted it, and was dropped. The new epoch asked for it again 0.4 s later.

| Fix | Verdict |
|---|---|
| Keep a proposal while its owner says that it is copying | It cures this case. But a slow owner whose tail nobody needs would be kept too, and other causes replace proposals as well. |
| Let a fetch join the same call that is on its way | Both timings still failed, since the call had just ended. It is needed when the seal does not wait. |
| **That, and keep an answer that took over 2 s for 10 s more** | Chosen. All 400 timings pass. No decision changes, and a record never changes once it has its epoch and index. |

**Test.** `SlowTransfers.AProposalThatIsReplacedGoesOnWithTheCopyOfARecord` replaces the proposal on purpose, and fails without the fix.
