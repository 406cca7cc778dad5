# A missed start lost the load generator's state

Area: testing. Kind: bug. State: fixed.

**Found in** the rehearsal of [the fleet's run](../fleet.md), where it cost the preload. **Fixed.**

**Cause.** `tercet bench` removes its state file before it writes, and saves it afterwards. When `--start-at` had passed, it ended in between.

**Fix.** It saves the state again, and then fails. The same change makes the help of `local up` give its own default of 64 shards. **Cost.** None.

**Tests.** `test_a_missed_start_keeps_the_saved_state` and `test_the_help_gives_each_commands_own_default_for_shards`.
