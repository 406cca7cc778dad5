# WIDE1, WIDE9: Each backup read the log of all backups

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on 250 machines and then on one.

**How it showed.** With 96 backups and no load the archive never became readable, since audits filled the object store with reads. With 24 backups a snapshot read each log object 47 times.

**Cause.** An audit, and each backup's share of a snapshot's check, read the heads of all backups' objects since the last bases. The flood made log writes slow, a slow write made the backup search the repository for its chains again, and each search brought the next audit forward. A restore walked the log again for each 262,144 sections.

**Fix.** [A backup reads only its own chains](../own-chains.md), and each of their objects once. One backup looks for rivals. A snapshot's draft names each share's objects. A restore packs what one walk has found.

**Tests.** `ArchiveRequests.*`, `ArchiveRivals.*`, `StandIns.*` and `ArchivePlans.*`.
