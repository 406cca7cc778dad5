# STV1: A starved cluster serves less than with 0.6.0

Area: speed. Kind: bug. State: open.

**Found by** the comparison of this release with 0.6.0.

**How it shows.** With most of its CPU stolen, one run of three served an eighth of the rate. Under a planted stutter it serves about a sixth less than 0.6.0. No answer was wrong.

**Cause.** Not known. [The figures](../cost-of-the-fixes-of-0.7.0.md#under-a-stutter) name three leads.

**Test.** None, since it is a matter of speed.
