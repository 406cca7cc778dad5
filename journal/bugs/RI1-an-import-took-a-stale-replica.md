# RI1. An import took a replica that had lost its primary

Area: tools. Kind: bug. State: fixed.

**Found by** a model that went through every source that a tool reads, other than archives.

| Source | Before | Now |
|---|---|---|
| A Redis replica whose link is down, or that has never synced | Loaded with exit 0 and no word | Refused, before the walk and after each page, unless `--redis-stale` |
| A replica whose link is up | No word, though Redis calls a cut link up for a minute | A warning |
| A server that is loading | Waited for up to a minute, but its other databases went unnamed | Refused |
| One node of a Redis Cluster | A notice | A warning. Slots that move during the imports can't be seen |
| An export that is cut short | Fails, by its marks | The same. Lines that are missing from its middle are not noticed |
| A CSV file that is cut short | A cut value was loaded in silence | A warning if the last line has no ending. Many whole files lack one too, so it is no error |
| A history for `tercet check` | A broken line fails | The same |
| A live cluster, for `export` | Reads are confirmed by the owner | The same. A standby is as old as its lag, which only status shows |

**Tests.** In `test_import_from_valkey.py` and `test_transfer.py`. Each fails on 0.5.0.
