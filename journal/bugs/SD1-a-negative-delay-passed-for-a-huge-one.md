# SD1. A negative delay passed for a huge one

Area: control. Kind: bug. State: fixed.

**Found by** the sanitizers, once the fix of R40 judged the only node of a role.

**Cause.** A boot clock that is slewed back makes a probe's delay negative, and the node reported it as an unsigned number. The controller overflowed when it put that into words.

**Fix.** `SelfProbe` reports no delay below zero. It costs nothing.

**Test.** `OneClockOfThree.AnOwnerThatIsSlewedBackShowsNoExpiredKey` and two cases of `WrongBootClock.*` fail without it, under the sanitizers.
