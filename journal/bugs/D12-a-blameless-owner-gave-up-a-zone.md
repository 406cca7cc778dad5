# D12. A blameless owner stayed, though its shards lost their second zone by it

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of R27, which caused it.

**How it showed.** One link broke, between an owner and a backup that had frozen within the last minute. The owner kept its shards and dropped the backup. With two zones, new files then lay in one, and its loss took 251 of 1,000 keys. With one
backup, hand-offs stopped and writes were refused.

**Cause.** The rule that lets an owner stay looked only at votes and mergers.

**Fix.** It stays only if it reaches holders on two machines, and if neither the holders nor the log lose a second zone.

**Test.** `OneHolderInTheSecondZone.AnOwnerThatCannotReachItMovesThoughItIsNotToBlame`. **Cost.** Where that backup is the only one, its thin link can again move sound owners.
