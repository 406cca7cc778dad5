# RS3. Two commands that restored the same second mixed two bases

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the loader's code before its release, and then shown in the simulator.

Two commands may load the same second, as when followers repeat each other. Each took the shard's count of loaded runs as its place in its own base.
But a base can arrive in the place after the first command has started, and the second then chooses that one. The shard got the first runs of one base and the last of another. The restore reported success, and keys were missing or old.

The shard already recorded which base it had begun, but a command read that only when it started. Now the owner refuses a run, or the end of a load, from any other base, and the command then goes on with the recorded one. The same rule keeps copied and rewritten runs apart.

**Test.** `Restore.ACommandThatFindsANewerBase*`.
