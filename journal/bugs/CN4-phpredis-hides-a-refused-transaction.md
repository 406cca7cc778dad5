# CN4: phpredis hides a refused transaction

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** phpredis 5.3.7 sent `MULTI` inside a pipeline while the gateway refused writes. All 100 calls returned an empty array with no error, and none was applied.

**Cause.** The gateway answers `+QUEUED`, and refuses only at `EXEC`. The library seems to take that error for an empty result; its source was not read. Valkey refuses as a command is queued, which the library does report.

**What would be loud.** We gave phpredis 5.3.7 each of these from a mock server.

| Replies | Its result |
|---|---|
| `+QUEUED`, and at `EXEC` any of `-ERR`, `-UNCERTAIN`, `-CLUSTERDOWN`, `-OVERLOADED`, `-EXECABORT`, `-OOM`, `-READONLY`, `-NOAUTH` and `-LOADING` | An empty array and no last error, as for an aborted `WATCH` |
| An error in the place of `+QUEUED` | It throws |
| `+QUEUED`, and at `EXEC` an array that holds the error | It throws |

So no text of an error helps, and Valkey's own refusals of an `EXEC` are hidden alike. The library sends no name, so a gateway can't treat it apart.

| Way | Why it was not built |
|---|---|
| Refuse a write as it is queued, where the refusal is known by then | That is only the quarantine after a crash. It would pass the test, and leave every refusal by a deadline, and every `-UNCERTAIN`, hidden |
| Hold the last `+QUEUED` until the `EXEC` is answered, and send the error in its place | It works only if the `EXEC` has arrived by then, since other clients wait for each `+QUEUED`. And an error there tells every library that nothing ran, which is false of `-UNCERTAIN` |
| Answer a failed `EXEC` with an array of errors | It tells every other library that the transaction ran, and those that look only at the outer reply would lose the write in silence |

The second could still be tried for refusals that surely did not run. The manual now says to check for the empty array.

**Test.** `test_phpredis_learns_that_its_transaction_was_refused` in `tests/known/test_gateway_clients.py`.
