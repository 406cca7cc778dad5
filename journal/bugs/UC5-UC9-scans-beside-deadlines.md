# UC5, UC9. Deadlines beside a page refused it, and expiry stretched a scan past its limit

Area: scans. Kind: bug. State: fixed in part.

**Found by** a model acting as tester, from two leads. **UC5 is fixed, and UC9 in part.**

**UC5.** While the time was in doubt, a page of 1,000 keys with no deadline was refused, because the survey that sizes a page reads past its end and met a doubtful key.
A survey only spares writes, so it now reads as of the logged time, and judges no deadline. At first it gave up there, and knew the case by the text of the error.

**UC9.** With round trips of 150 ms and 100 keys expiring each second, scans failed, some after 10 s. A scan that meets an overdue key is repeated, and each round had a whole 6 s of its own. All rounds now share one deadline.

Such scans still fail, and a trace shows two causes. A stamp serves for 500 ms, and each round asks only the shards whose stamps are too old. By the next cut the others' are, and so on in turn.
[A patch](../patches/uc9-renew-all-stamps.patch) that allows four round trips more, and renews all stamps together, ended that. Some scans then took 3.2 s, but others still lost their cuts to stamps that they had not asked for.

As beside writes, a cut that takes over 80 ms holds nothing. Longer holds would stall every writer for one far reader.

**Tests.** `Expiry.APageOfKeysWithNoDeadline*`, `BriefScans.*`. The second passed twice with the bug still there: first a survey logged the time before the scan could, and then the simulated client hung up at 5 s.
