# DM1: A demotion gave up while no controller led

Area: tools. Kind: bug. State: fixed.

**Found by** reading, after `test_while_etcd_is_rebuilt_no_command_says_that_the_archive_is_off` had failed once in 26 runs. In that run etcd took 11 s to start on a busy disk. That this was the cause is inferred.

**How it showed.** `tercet demote` was waiting for the archive, and ended with an error though the demotion went on.

**Cause.** The wait asks for status again and again, and ended at the first request that found no leader.

**Fix.** It says that it waits for a controller, and goes on, as it does while no node serves.

**Test.** `test_a_demotion_waits_for_its_archive_through_an_outage_of_the_controllers`.
