# QR7. A versioned write passed the doubt of a long call

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model), from a lead of [the doubts in a stall](../doubts-in-a-stall.md).

**How it showed.** The nodes stand still. A client sends `SET k old IFNEWER 7`, `SET k new`, 1,000 `INCR`s, and reads until its
socket is full. It gives up, and sends the call again. The first write runs twice, the second is refused, and `k` is left `old`.
With 10 `INCR`s both are refused.

**Cause.** The hang-up waits behind the unsent input, and is found only when a write asks the call's doubt. The doubt of a call
with over 512 marks names all slots in the place of marks, and slots held back only guarded writes.

**Fix.** Such a doubt holds back versioned writes too, if its call has any.

**Test.** `test_a_repeat_does_not_bring_back_a_version_that_its_call_has_cleared`, on real processes.

**Cost.** Beside a stalled call of over 512 writes of both kinds, its sender's `IFNEWER`s wait for a look, which takes up to
5 ms for each input. Guarded writes did so already. The runs of the stall were not repeated.
