# SL2. The rest of a `MULTI` ran alone on a connection that opened late

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model acting as tester. **Fixed,** save for the cases of RL2.

**How it showed.** Ruby's redis 4.8, with `multi` and no block, queued a `SET`. The gateway was restarted, and the program's next `SET` came 13 s later on a new connection. Only that one was stored.

**Cause.** [RL2](RL2-a-late-connection-forgot-its-lost-watch.md) counted the watches that were cut off, and not the open `MULTI`s.

**Fix.** A stop, a kill or a reset counts both. A late connection uses up one refusal, which holds to the end of its call, since the rest may be several writes.

**Cost.** For each `MULTI` that was cut off, one innocent call of its sender that writes to its slot may be refused within ten minutes. If it had named no key, that is any slot. A client's own reset counts as a cut, since a firewall's looks the same; a tester noted that as TM3.

**After a crash** (0.6.0). The shared files count each slot's open `MULTI`s, as they count watches, and the next gateway fences those slots for every sender, with one late refusal for each.
A pipelined transaction is counted only if it arrives in pieces. It costs two atomic changes for each step in which the slot changes.

**What is left.** It still runs in the cases of RL2, which no server can tell from innocent ones: another connection may use the refusal up, and a power cut or a new folder loses the counts.

**Tests.** `GatewayLosesAConnection.TheRestOfAMultiThatWasCutOff*` had both writes run without the fix. `test_the_rest_of_a_multi_does_not_run_alone*` fails with 0.5.0.
