# R77. The test of memory met no fault, and that of overload allowed twice the debt limit

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** `test_memory.py` ran for 3 s at a time on a sound cluster, so no backlog that the formula allows ever formed, and one with no bound would have passed. `test_overload.py` took debt as bounded up to twice its limit.

**Cause.** The second allowed for the writes that are admitted last. Those count as debt from their admission on, so the allowance was not needed.

**Fix.** Only the tests changed, and the program passed both.

- `test_a_backup_that_takes_nothing_costs_only_the_backlogs` freezes the only backup, or hangs its disk, with the controller paused so that it stays in the log. It writes 400 MiB, lets the backup catch up, and holds each node's peak to the formula with only the backlogs of that fault. The owner peaked at 118 of 208 MiB behind the frozen backup, and the backup at 156 of 288 MiB with the hung disk.
- `test_overload.py` holds each write node to its limit and the deletions' sixteenth. A node that has gained shards is allowed more, since a failover [brings debt](U2-a-failover-passes-the-debt-limit.md).

**Cost.** Two more runs of real processes, of 15 s each on a very busy machine.

**After a failover** the bound on debt was wrong twice. The sum of all debts may pass its bound, and one node may pass twice the limit: both owners were seen at 100% or more at once. A node that has ever gained a shard may now have what all owners may have together.
