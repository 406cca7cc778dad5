# X8. redis-py 4.3.4 repeated a whole pipeline too

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the core. An `INCR` on a healthy shard counted three times, beside one for a stuck shard.

The cause, the fix, its test and its cost are [W9b's](W9b-one-shard-made-redis-py-repeat-a-pipeline.md). The test runs this version too.
