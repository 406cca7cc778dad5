# PC2. A read could pass a large write that was in doubt

**Found by** a model acting as tester, by reading. Four tries on real processes did not show it.

**Cause.** The fix of H9 noted a batch's slots only if no later batch had been given up. A large record waits for as long as it moves, so it can be given up after those behind it. Reads of its slots then did not wait.

**Fix.** `Batches::Tick` notes the slots of every batch whose writes it answers as uncertain. Only those reads wait longer.

**Test.** None yet.
