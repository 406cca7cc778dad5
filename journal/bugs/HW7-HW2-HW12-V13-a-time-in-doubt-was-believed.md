# HW7, HW2, HW12, V13. A time in doubt was believed

Area: time. Kind: bug. State: fixed in part.

**Found by** models acting as testers; V13 by one that compared the promises of two releases. **Fixed.**

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| HW7 | After a weekend's stop, 200 keys that had expired before it were live, and `PERSIST` kept them. | The time resumed from a value up to an hour old, and passed for sure. | Every deadline between the saved time and the clocks is refused. The time is saved every 5 s, and clocks behind it are a doubt too. |
| HW2 | One clock of the first three was 8 s slow. Keys expired 8 s late long after all five were right. | Bounds 10 s apart counted as agreed. | They must be within a second. `confirm-time` still accepts 10 s. |
| HW12 | Three of five machines rebooted two hours ahead, and their link came up 4 s late. Every key expired. | A failed question counted as an answer, and the running machines then believed the newcomers. | Every start resumes from the saved time. The stop counts once all machines are heard, or after a wait. A time that was taken without some is provisional, and yields to theirs. |
| V13 | One bad time server expired keys early for good. | The steady time followed any step of under a day after 15 minutes. | It follows 2 s at most. More is a doubt until `confirm-time`. |

The rest of V13, a start with most clocks under a day off, is [fixed in 0.6.0 where a time daemon runs](../bounded-clock-error.md).

A purge in such a doubt also reported success, and left expired values on disk. It now waits.

The first version of this fix [had five gaps](FC1-FC2-FC4-FC6-FC7-gaps-in-the-first-fix-of-the-clock.md).

**Options that lost.**

| Option | Why |
|---|---|
| Save an upper bound, and refuse only deadlines below it | Keys that expired during the stop would still be shown, with every clock right. |
| Doubt only steps of over a minute | A lock of 30 s could still end at once. NTP slews the boot clock along with the wall clock, so 2 s is enough for drift. |
| Wait for unheard machines for ever | One dead machine would stop expiry after every power cut. |
| Count that wait from the first majority | Tried. Machines that had already asked for a minute waited another, which `UnknownTime.*` caught. It counts from the process's start. |
| Refuse keys after a step ahead, too | A bad time server would take every session away, though the boot clocks know better. |

**What can't be fixed.** Take two runs. In one the cluster stops for an hour, and its clocks are right. In the other it stops for a second, and most clocks come back an hour ahead.
The disks, the boot clocks, the wall clocks and so all messages are the same in both. Keys with half an hour to live must expire in the first and live in the second, so no program is right in both
unless it asks an operator after every stop. The line is drawn at a day. The same holds for a majority that reboots and can't reach the others, or be told of them by a controller, for over five minutes.

**Cost.** A step of most clocks by over 2 s now needs `confirm-time` even if it was a correction, and keys expire late by the step until then. After a long stop, keys that may have expired are refused until then.
After a shorter one with a machine missing, that lasts up to five minutes. Each node syncs one small file every 5 s.

**Tests.** `DoubtedTime.*`, `Purge.WaitsWhileItIsNotKnownWhatHasExpired`.
