# I2. A stray space made a second zone

Area: control. Kind: bug. State: fixed.

**Found by** a model testing deployments.

**How it showed.** One machine's file had `zone = "hall-a "`. Status counted two zones and no shard as in a single one, with every copy in one hall. A machine's name did the same to two copies on one host.
A secret with a zero-width space kept its node out, with two files that looked alike.

**Cause.** Ids are hashes of a name's bytes, and secrets were compared as bytes.

**Fix.** See [text as its author saw it](../spelling.md).

**Tests.** `SharedHost.SpellingsOfAMachineOrZoneAreOne`, `Renaming.AnotherSpellingOfANameMeansTheSameNode`, `Tidy.*`, `test_spelling.py`, and `test_stray_characters_survive_the_upgrade`.

**Cost.** Two zones or machines whose names differ only in case are now one.
