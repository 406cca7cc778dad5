# SL6. Pipelined `CONFIG GET`s stalled a gateway

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester, after [CM8](CM8-one-config-get-felled-a-node.md). While a user with no keys pipelined `CONFIG GET`s of 256 patterns, another client's `PING` waited 1.1 to 1.6 s at a time.

**Cause.** Each costs about 5 ms. A gateway reads up to 2 MiB of a connection in one turn, and no window limits the commands that it answers itself.

**Fix.** After any such command, a connection whose present input has taken 2 ms waits for the loop's next turn. In the tester's case a `PING` now waits 0.03 s at most.

**Cost.** One reading of the clock for each such command. Commands for nodes, and those queued in a transaction, have none.
A client that sends a write behind such a command, and closes without reading, now often has it dropped: 53 of 180 were stored, and 140 of 140 before. None was acknowledged. A tester noted that as TM2.

**Test.** `test_a_pipeline_of_costly_local_commands_lets_another_client_pass`.

**Seen to fail** with the program from before the fix: the whole pipeline ran first.
