# GW1. ioredis ran a transaction without its watch

Area: gateway. Kind: bug. State: fixed in part.

**Found by** reading the library, and then by a test. **Fixed** where a gateway causes it.

**How it shows.** A program sends `WATCH` and `GET`, and its connection ends while it thinks. ioredis reconnects without telling the caller, and sends `MULTI` on the new connection, where nothing is watched.
Valkey 9.1 runs that transaction too, and overwrites another client's value.

**Fix.** A gateway ends connections when it stops or crashes. After a crash, the next one already refused writes for ten seconds. An orderly stop took a silent client for one that had caught up, so the transaction ran.
Now a client that watches keys has caught up only once it has had a refusal, and otherwise the stop [counts as a crash](GP1-an-orderly-stop-made-libraries-write-twice.md).

**What no server can fix.** A new connection does not say that it continues an old one, and a `MULTI` with no `WATCH` is common. So the transaction still runs if the network broke the connection, or if the program thinks for over ten seconds.
Direct cluster clients of Node.js may also send the two to different nodes while a slot moves. That was not tried.

**Tests.** `test_the_end_of_a_gateway_lets_no_transaction_run_without_its_watch` and `test_valkey_runs_that_transaction`.

**A second fix.** "No server can fix" was wrong: a new connection does not say whom it continues, but its sender is known. Any end of a watching connection now raises [the sender's fence](../sender-fence.md), and a connection that opens under it has its first unwatched transaction
of that slot refused for ten minutes. A model acting as tester showed the same bug with valkey-glide (TL9), and then that a heartbeat's write used up that one refusal (FG9); now only a refusal does.
After a crash nothing is known of the watches, so a reconnected connection's first write is refused once if it is an unwatched transaction (FG10 is that cost). The tests are `GatewayLosesAConnection.*`.

**Seen to fail** in today's code with no fence for a watch: ioredis's transaction ran after SIGTERM, and seven of `GatewayLosesAConnection.*` failed. The case of SIGKILL still passed, as the refusals after a crash cover it.
