# GATE1: A plain SET passes for a versioned one

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** A `versioned-only` user sends `SET key value EX ifnewer EX 999999999`. It replaced a value of version 200 and cleared the version, in 3 of 3 runs. The gateway's quarantine took the same write for one that may be repeated.

**Cause.** `IsHarmlessToRepeat` looked for the word `ifnewer` anywhere behind the value, while the command's own parser took it for the operand of an `EX` that the next one replaced.

**Fix.** There is one parser, `ParseSetWords`. The command, that rule and the check of the right to read all judge its result. It leaves numbers as text, so a gateway does no more work for a write than before.

**What it costs.** A `versioned-only` user whose `SET ... IFNEWER` has an unknown option gets `-NOPERM` in place of the syntax error.

**Test.** `Rights.NoSpellingOfSetGetsPastAVersionOrShowsAValue` sends all 4,681 sequences of up to four option words.
