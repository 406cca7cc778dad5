# ARC6: A second of a standby's archive lacked keys that it served

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes. It is the rest of [UO8](UO8-a-snapshot-of-a-standby-dropped-keys.md).

**How it showed.** With the follower away for 15 s, an export of the standby's own archive lacked 200 of 200 keys that both sites served.

**Cause.** Readers dropped whatever had expired by the second's name. That comes from the standby's clocks, while its keys expire by its source's time.

**Fix.** While the log says that a shard is a standby's, a reader goes by its logged time, and a restore with `--standby` gives the new shard that time.
The first attempt asked the base's manifest, and changed nothing, since a base has only an outline of it. So each section of the log now says whether its shard is a standby's, and manifests in the log refine that.

A follower of such an archive had the same fault, and can't be mended so: a following shard has one time, both for expiry and for its place in the archive. It now refuses the archive of a standby.
Once that standby is promoted, it takes the earlier seconds for a hole, and loads a later one.

**Tests.** `StandbysArchive.*`.

**Cost.** A standby can't follow another standby. Readers decode the manifests in the log.
