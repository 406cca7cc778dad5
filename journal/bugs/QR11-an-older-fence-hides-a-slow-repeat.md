# QR11. An older fence hides a slow repeat from a newer one

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that read the fix of [QR10](QR10-a-slow-repeat-with-gaps-or-small-pieces.md), and then tried it on real processes.

**How it showed.** A program on another machine loses a connection behind some writes. Its second connection then sends ten
pipelines of reads a second. After 5 s a third is lost behind 7,800 `INCR`s, and the second repeats those over 13 s.

| Program | Writes that ran twice |
|---|---|
| 8046864e | 2,040 in both runs |
| The same, without the first loss | None, in one run |
| 56e66183, before QR9 and QR10 | None, in two runs |

**Cause,** by reading. Under the first fence, `ResemblesRepeat` holds for reads, so their attempt goes on and keeps its start.
`CoversCall` lets a fence outlast its ten seconds only for an attempt that began at most 2 s before it. So the second fence
ends in the middle of the repeat. Before QR10, an attempt began anew at each piece until its first refusal.

**Fix.** Until its first refusal, nothing tells with which piece a repeat began. So an attempt keeps the times of its first piece and of the
last before a refusal, and a fence holds for it if it stood at any time between them. A connection under an older fence is then
judged like one under none. Nobody else has tried this fix.

**Test.** `test_an_older_fence_does_not_hide_a_slow_repeat_from_a_newer_one`, on real processes, which fails without it.
