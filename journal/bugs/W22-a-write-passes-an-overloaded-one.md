# W22. A later write passes one that got `-OVERLOADED`

Area: gateway. Kind: bug. State: fixed in part.

**Not changed.** It breaks no promise, and the fence that would prevent it does more harm.

**Found by** a model reading the fence.

**How it shows.** Pipelines of redis-py wrote each of 50 keys twice, while the merge nodes were paused three times. In 178 pipelines, 13 first writes got `-OVERLOADED` and their second ones succeeded. A caller that repeats all that
failed ends with the older value.

**Why it is no wrong answer.** Each reply is true, and no library repeats this error. The order is promised behind `-MOVED` and `-CLUSTERDOWN`, and the manual has said that this error holds nothing back.

**What we tried.** We built the fence of an outage for it. No write passed in 547 pipelines. But such a fence ends only with its connection: a second write that was sent before the refusal was read, and the caller's repeat, can be the
same bytes at the same moment ([W1](W1-a-pause-lifted-the-fence.md)). So in 12 s of overload, a client that sent one command at a time had 430 reads and 430 deletions of the slot refused, and lost its connection twice. Without the fence all of them succeeded.
Deleting is the way out of a full disk, and each close can make ioredis reorder writes with no error at all ([W20](W20-ioredis-scatters-a-burst.md)).

**What we set aside.** Refusing only the writes that wait in the node at that moment. Overload is when the rest of a pipeline stands unread in its socket, so callers would need the same care.

**What a user can do.** Repeat a failed `SET` only if it was its key's last. docs/clients.md now gives that loop, in place of advice to check.

**Test.** `test_the_last_write_of_a_pipeline_wins_through_an_outage_and_an_overload` runs it with redis-py and ioredis.
