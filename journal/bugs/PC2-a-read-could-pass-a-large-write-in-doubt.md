# PC2. A read could pass a large write that was in doubt

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester, by reading. Four tries on real processes did not show it, and the simulator then did.

**How it showed.** A large `SET` crossed a slow link to a member that could not sync it. A later, small write to another slot got `-UNCERTAIN` first, and
then the large one did. A `GET` that followed on the same connection returned the old value, and the large write committed afterwards.

**Cause.** The fix of H9 noted a batch's slots only if no later batch had been given up. A large record waits for as long as it moves, so it can be given up after those behind it. Reads of its slots then did not wait.

**Fix.** `Batches::Tick` notes the slots of every batch whose writes it answers as uncertain, and the number of the last batch in doubt never falls.

**Cost.** Only those reads wait longer.

**Test.** `LargeWriteInDoubt.IsNotPassedByAReadThoughALaterWriteWasGivenUpFirst`. With the old condition in `Tick` the read returns the old value. With the fix it returns the new one, in 21 draws.

**A wrong first test.** Its record took 10 s, so the test's client gave up by itself after 4 s, and it failed with the fix too. The test now counts the owner's own `-UNCERTAIN` answers.
