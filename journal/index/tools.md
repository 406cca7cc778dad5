# Tools and structure

These are the [journal](../README.md)'s pages on the command line, export and import, the load generator and the layout
of the code.

## Causes that recur

- A tool reported success for work that it had not done: [BK8](../bugs/BK8-an-import-dropped-rows.md),
  [OP5](../bugs/OP5-local-up-ignored-a-setting.md), [XO2](../bugs/XO2-an-export-that-was-cut-early-passed-for-whole.md).
- A tool sent a write again: [JO1](../bugs/JO1-an-import-sent-acknowledged-rows-again.md),
  [MA3](../bugs/MA3-a-resumed-import-loads-rows-again.md).
- A command acted on something other than what was meant: [O10](../bugs/O10-a-copy-of-a-local-cluster.md),
  [R6](../bugs/R6-the-bench-overwrote-real-values.md), [TO14](../bugs/TO14-the-script-created-a-second-cluster.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [A newcomer's first hour](../newcomer.md) | check | current |
| [The work after 0.4.0 that was set aside](../after-0.4.0.md) | decision | set aside, and ported in part |
| [Export and import are clients, with two commands of their own](../export-and-import.md) | decision | current |
| [Finding who is behind a load](../finding-the-cause.md) | decision | current |
| [The load generator: checking every answer at full speed](../load-generator.md) | decision | current |
| [The rename to the field's words](../names.md) | decision | current |
| [What the compiler can give](../optimized-packages.md) | decision | current |
| [A rollback that keeps later writes](../rollback.md) | decision | current |
| [The rollout mix in the load generator](../rollout-mix.md) | decision | current |
| [The port is the unit's instance](../service-units.md) | decision | current |
| [A manual of a third of the length](../short-manual.md) | decision | current |
| [Text as its author saw it](../spelling.md) | decision | current |
| [One move of the files, and three tables](../structure.md) | decision | current |
| [A limit on threads](../thread-limit.md) | decision | current |
| [Tools that undo no later order, and harm no source](../tools-and-later-orders.md) | decision | current |
| [Finding the cause](../details/finding-the-cause.md) | reference | as of 016d6a7b |
| [The load generator](../details/load-generator.md) | reference | as of 016d6a7b |
| [The full notes of releases 0.1.0 to 0.5.0](../details/releases.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [TOOL3: A busy stream starves a filtered one](../bugs/TOOL3-a-busy-stream-starves-a-filtered-one.md) | open |
| [TOOL6: The feed shows gaps where the archive has no hole](../bugs/TOOL6-the-feed-shows-gaps-where-the-archive-has-no-hole.md) | open |

## Fixed bugs

| Bug |
|---|
| [An import from Redis moved deadlines](../bugs/BK7-an-import-moved-deadlines.md) |
| [An import dropped rows, and reported none](../bugs/BK8-an-import-dropped-rows.md) |
| [DM1: A demotion gave up while no controller led](../bugs/DM1-a-demotion-gave-up-while-no-controller-led.md) |
| [EY1: An export through a gateway did not say that it read a standby](../bugs/EY1-an-export-through-a-gateway-hid-a-standby.md) |
| [JO1: An import sent acknowledged rows again](../bugs/JO1-an-import-sent-acknowledged-rows-again.md) |
| [KB1: A rollback brings back a key that tercet delete has covered](../bugs/KB1-a-rollback-revives-an-erased-key.md) |
| [KB2: A second run of a killed import overwrites later writes](../bugs/KB2-a-killed-import-is-run-again.md) |
| [KB6: A rollback leaves a cleared version cleared](../bugs/KB6-a-rollback-leaves-a-version-cleared.md) |
| [MA3: An import that is resumed loads acknowledged rows again](../bugs/MA3-a-resumed-import-loads-rows-again.md) |
| [O10. `local down` of a copied folder killed the original cluster](../bugs/O10-a-copy-of-a-local-cluster.md) |
| [O24. Three slips in reading flags](../bugs/O24-slips-in-reading-flags.md) |
| [The runbook's upgrade from 0.1.0 stopped at version 2](../bugs/OP3-the-runbook-stopped-at-version-2.md) |
| [`tercet local up --set` succeeded without making the setting](../bugs/OP5-local-up-ignored-a-setting.md) |
| [OT1: A rollback brings back a key that a client has since expired](../bugs/OT1-a-rollback-revives-a-key-that-was-expired.md) |
| [OT2: A rollback trusts the log from when the cluster was a standby](../bugs/OT2-a-rollback-trusts-a-standbys-log.md) |
| [OT4: A row of CSV that has expired deletes the live key](../bugs/OT4-an-expired-csv-row-deletes-a-key.md) |
| [R6. `tercet bench` destroyed real values that its sample missed](../bugs/R6-the-bench-overwrote-real-values.md) |
| [RI1. An import took a replica that had lost its primary](../bugs/RI1-an-import-took-a-stale-replica.md) |
| [RK1, RK2. Later writes that a rollback can't see](../bugs/RK1-RK2-later-writes-that-a-rollback-cannot-see.md) |
| [TB1: A repeated import misses its checkpoint](../bugs/TB1-a-repeated-import-misses-its-checkpoint.md) |
| [TB2: A sliding expiry hinders a rollback](../bugs/TB2-a-sliding-expiry-hinders-a-rollback.md) |
| [TB3: A failed deletion hinders a rollback](../bugs/TB3-a-failed-deletion-hinders-a-rollback.md) |
| [TB5: Another user's import misses the checkpoint](../bugs/TB5-another-user-misses-an-imports-checkpoint.md) |
| [`cluster.sh up` created an empty cluster on hosts with a past](../bugs/TO14-the-script-created-a-second-cluster.md) |
| [A finished export went back to the last one in a power cut](../bugs/TO9-an-export-vanished-in-a-power-cut.md) |
| [TOOL1: An import makes Redis evict keys, and reports success](../bugs/TOOL1-an-import-makes-redis-evict.md) |
| [TOOL2: A rollback leaves a key lost that expires under it](../bugs/TOOL2-a-rollback-misses-a-key-that-expires.md) |
| [TOOL4: Later range deletions make a rollback fall behind for good](../bugs/TOOL4-range-deletions-stall-a-rollback.md) |
| [TOOL5: A rollback whose user lacks +multi writes with no guard](../bugs/TOOL5-a-rollback-writes-with-no-guard.md) |
| [TOOL7: After an unclosed quote, an import does not say how to go on](../bugs/TOOL7-an-import-does-not-say-how-to-go-on.md) |
| [UO6. A repeated flag silently dropped all but its last value](../bugs/UO6-a-repeated-flag-dropped-a-value.md) |
| [XO2: An export that was cut before its first mark passed for whole](../bugs/XO2-an-export-that-was-cut-early-passed-for-whole.md) |
| [Commands from far away opened no link](../bugs/far-commands-opened-no-link.md) |
| [Leads on commands, and an empty keyspace](../bugs/leads-on-commands.md) |
| [Scratch folders of killed commands stayed](../bugs/scratch-folders-of-killed-commands-stayed.md) |
| [The test of a killed rollback raced with its own relay](../bugs/the-test-of-a-killed-rollback-raced.md) |
