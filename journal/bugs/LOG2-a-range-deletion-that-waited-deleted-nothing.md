# LOG2. A range deletion that had waited replied 0 and deleted nothing

Area: log. Kind: bug. State: fixed.

**Found by** a tester (a model). An owner stood still for 1.3 s and kept its shards. A `DELPREFIX` of 20 keys with an
expiry that reached it meanwhile replied 0 and left all 20, in 8 of 8 tries.

**Cause.** `WriteQueue::Judge` moved the rows out of the write's lookup, and only then found that the write had to wait
for the time. The next try met an empty lookup of a range that was still called whole.

**Fix.** Judging consumes nothing: `RangeRows::Known` is `const`, and copies the rows. Dropping the lookup at each wait
would also have been right, but would read the range again every 2 ms while the time is unknown.

**Test.** `WriteAfterAWait.GivesTheSameResult` runs 28 kinds of write on rows that are uncommitted, in memory and handed
over. Each is run at once, and after waits that hold up its lane or its whole shard. Two `Chaos` sites, the last steps of
`Judge`, cause those waits, and the seeds reach them too. Only the range deletions failed.

**Cost.** A range deletion copies its keys once more.
