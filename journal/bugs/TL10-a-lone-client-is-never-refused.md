# TL10. A client that has a thread to itself is never refused

**Found by** a model acting as tester. **Half fixed.**

**How it showed.** Small pipelines came faster than they were served. Waits grew past 30 s, and nothing was refused.

**Cause.** Each `WATCH` excused all waiting before it. And the door counts the age of input only if two connections wait.

**Fix.** [HI2](HI2-a-watch-made-slots-wait-for-each-other.md) removed the first cause: the longest wait was then 12.9 s. No fix was tried for the second.

**Test.** `tests/known/test_gateway.py` shows what is left.
