# Checks that the fixes of 0.3.0 have not had

Each group of fixes should be attacked on a real cluster by a model that did not write it. That happened for clocks,
founding and TLS, and for the first salvage fixes. It has **not** happened for status and zones, the scrub and `verify`,
the log's fencing, pipelines and walks, drains, or O27, O28 and O30. Their testers began after the deadlines that they
had been given as times of day, and ran nothing. A deadline should count from the tester's own start.

## Changed tests

Models that did not write them read the changed tests of the log, the client protocol, status, zones and drains, without
running them. The points that they raised have been dealt with.

## Leads

These come from reading, and none has been tried.

- A segment that is moved out of `log/` keeps its link, and may take writes for about a second (X11).
- A power cut with full disks may tear the lists of segments, which now counts as damage (X2).
- On two machines, a death just after a change of leader may need an accepted loss.
- Shards that only wait might fill the window of epoch changes.
- Status may give a stale all-clear if an owner is paused while a holder is wiped, or if owners run 0.2.0.
- A drain has not met a successor that keeps pausing or fills its disk, or the removal of a 0.2.0 node.
- The zone check of `remove` counts only live nodes.
- `verify --without` lists the holders once, and the removal of a dead node may not wait for verification.
