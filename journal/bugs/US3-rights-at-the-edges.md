# US3. Rights were wrong at a few edges

Area: security. Kind: bug. State: fixed.

**Found by** a model that set up the manual's accounts, and sent the same commands to a gateway and to a node.

| What happened | Cause | Test |
|---|---|---|
| The slow log showed `RANGE hidden a` to a user who may not read `hidden` | A range that ends before it starts can pass for one inside a pattern | `Operator.SeesNoPasswordInTheSlowLogAndOnlyKeysThatItMayRead` |
| A gateway refused `WATCH` to a `backups-only` user, and a node allowed it | A gateway sends it as a transaction, which the owner took for a read | `BackupsOnly.AUserWhoAlsoWritesCanWatch` |
| The manual's `operator` could not run `CLIENT LIST`, `CLIENT KILL`, `SLOWLOG` or `CONFIG GET` | Its line was written before those commands | `test_each_account_is_refused_all_but_its_own` |
| redis-py's `pipeline()` failed for the manual's `billing` | That library sends `MULTI` by default | The same |
| `tercet probe` blamed the shards when its user lacked rights | It took any error for an outage | `test_commands_of_the_program_have_their_users_rights` |

All five are fixed. No account got a key or a command that its line does not give.
