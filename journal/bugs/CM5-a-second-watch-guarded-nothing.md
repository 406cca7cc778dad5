# CM5. A second `WATCH` guarded nothing

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** At a node, two pipelined `WATCH` of one key got `-MOVED` and `OK`, and `EXEC` overwrote a newer value.

**Cause.** The second relied on the first, whose failure took the key off the list.

**Fix.** A key that a second `WATCH` has named stays on the list, spoilt, so `EXEC` aborts.

**Cost.** None.

**Test.** `Watches.AKeyThatASecondWatchNamed*`.

**Seen to fail** in a build in which a failed `WATCH` drops a key that a second has named.
