# W10. A transaction was refused or not by where its data lay

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing for wrong answers.

**How it showed.** A `MULTI` had one `INCR`, and an `EXISTS` of 20,000 keys with values of 3,900 bytes. From the memtable it returned `[1, 20000]`. Once the data was deep, it got
"the reply would be larger than 64 MiB".

**Cause.** One flag asked for the values of all of a transaction's keys. A lookup counted those against the limit on replies, and the short way through `Top::Peek` had no limit.

**Fix.** A query says key by key whether it needs the value. The write queue applies the lookup's limit to whatever it has found, and peeks at most 1 MiB of values before it leaves the rest to a lookup.
That also cures the first half of S6, in which 32,000 `SET IFEQ` expanded 3.6 GiB on the loop.

**Tests.** `LargeTransaction.ReadsOnlyTheValuesThatItUses` and `LargeTransaction.ThatUsesThemAllMeetsOneLimit`.

**Cost.** A transaction that compares over 64 MiB of recent values is now refused, as it always was once they were deep. `Query` has one more field; a holder of 0.2.0 ignores it, and so still refuses.

**What failed.** The first form kept the need in each key's cell. Running the steps rewrites the cells, and a read that has waited for a slow client makes its query again, so it got empty values. Twelve of the 40 standard seeds
showed that at once. The need is now worked out from the steps each time.
