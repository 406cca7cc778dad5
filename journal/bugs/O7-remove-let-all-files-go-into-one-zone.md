# O7. `remove` let all files go into one zone

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With three zones, both backups outside the merge node's zone were removed without a word. That zone was then destroyed, with every key that had been handed over.

**Cause.** The rulings counted machines only.

**Fix.** `remove` refuses the last node that keeps the log, or the files, in a second zone, whether it is up or down. A dead node is forgotten only once every shard is in two zones without it.
The operator insists with `least_zones=1`, the setting of [D10](D10-writes-acknowledged-in-one-zone.md). A flag of `remove` was the first idea, but then two switches would say one thing.

**Test.** `TwoZones.TheLastNodeOfOneIsRemovedOnlyIfThatIsAllowed`. Seeds meet the refusal too, and their operator then changes the setting.

**Cost.** Giving up the second zone takes a restart of the controllers. Going from three zones to two is still allowed, since it risks no data; `zone_exposed` shows it.
