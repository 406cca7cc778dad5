# D1. No shard counted as `zone_exposed` while its log still lay in one zone

Area: control. Kind: bug. State: fixed.

**Found by** a model testing for lost data.

**How it showed.** A cluster in one zone, with 200 MB of log, got nodes in two more. Within two seconds `zone_exposed` was 0. The first zone was then destroyed, and all 4,000 keys were unreadable.

**Cause.** The count looked at where the members were, and not at what they held. A new member votes at once and fetches the older log behind.

**Fix.** In [the one count of copies](D2-healthy-with-a-holder-down.md), a member counts only once it has the older log. A shard is exposed until such members span two zones, and also while a proposal would
expose it. No alert read `zone_exposed`; `TercetZoneExposed` now does, from three zones on, since with two it is never 0.

**Test.** `LogInOneZone.ThatZoneMayBeLostTheMomentThatNoShardIsExposed`, and a case in `alert_cases.yml`. Its first form capped each old node's whole uplink at 400 KiB/s. The backfill then flooded those links,
the nodes were found down, and the logs had not spread after two minutes, which status rightly showed. That was not looked into further; the test now slows only the links between zones.

**Cost.** None beyond D2's.
