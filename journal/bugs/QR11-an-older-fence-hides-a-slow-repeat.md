# QR11. An older fence hides a slow repeat from a newer one

Area: gateway. Kind: bug. State: open.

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

**A fix that is left to try.** Keep the time of the last piece before the first refusal too, and compare that with the fence's start.

**Test.** None yet.
