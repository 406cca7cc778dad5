# S4. One big scan got a healthy node failed over

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. One `PREFIX {` returned 2.5 million small keys of 50 tags, a legal reply of 52 MiB. Another
client's `PING` waited 1.4 s, and one or two nodes were found down. On busy cores the scan ended in `-CLUSTERDOWN`
instead, with every node up.

**Cause.** Every layer handled a scan's rows as one vector. Each owner sorted, encoded and freed them in one turn of the
loop, and the gathering node decoded, sorted and encoded them again. Heartbeats share that loop. A row is over 100 bytes
in memory whatever its key, so the 52 MiB were also 260 MB at each layer.

**Fix.** One rule now covers this, [S5](S5-a-scan-over-large-deep-values.md), [S10](S10-a-page-that-outgrows-a-peer-frame.md)
and [H25](H25-X1-scans-behind-remembered-deletions.md): a range is read in steps, and each step says where the next begins.

- A search stops at 1 MiB or 32,768 entries, and ends its answer with a row that `stops` (`store/steps.h`). The mark is a
  row, and not a field of the answer, so that every message and callback that carries rows carries it too.
- `scan::Merge` merges sources that are read in steps into one that is. It runs on each owner and on the gathering node, and
  replaces the sort. It is pulled, so when a scan ends nobody has to be told to stop.
- The reply is encoded as the steps arrive, into rows that each stand for thousands. The last turn handles a few hundred buffers.
- A survey gives up at 32,768 keys. It used to keep every key of a page with no `LIMIT`, and merge them again in each round.
- A scan that runs out of time while its steps are being answered gets `-OVERLOADED` and advice, not `-CLUSTERDOWN`.

Failure detection is unchanged, so a loop that is really stuck still fails over.

**Tests.** `ScanSteps.*`, `Directions/Steps.*` and `tests/ops/test_large_scans.py`. In the first case, on real processes, the scan is now
served whole and the longest `PING` took 0.01 to 0.04 s. Clusters with owners, holders or both of 0.2.0 were checked once against a map, in both directions.

**Cost.** A long scan takes a round trip for each MiB, and a large first value one more. A page within one step takes the same messages
as before. Speed was not measured. Pins live twice as long if their coordinator dies. `Query`, `Row`, `Survey` and `Fetch` gain fields that 0.2.0 ignores; it then answers
whole, as the new code allows.

**Many at once.** Large scans shared the loop evenly, so they could all run out of time: one scan of 2.5 million keys took 3.4 s on a busy machine, and thirty together all got
`-OVERLOADED` after 6 s. No node was found down, and the owner peaked at 220 MiB. The steps caused two new bugs, [S13](S13-a-hand-off-took-a-long-scans-snapshot.md) and [S14](S14-a-small-page-refused-during-an-upgrade.md).

Now a gathering node begins one step of a long scan in each turn of its loop, the oldest scan's first. That costs nothing while scans wait for far nodes, and lets the oldest end when the loop is full.
Of 60 scans that take 1.3 s alone, 3 or 4 were then served in each of three runs, and none before. It does not help if only another node's loop is full.
A limit on how many run at once was set aside: it would refuse scans that only wait for round trips. `test_of_many_large_scans_the_first_ends_long_before_the_last` shows it.

That test once failed on a busy machine. Its keys were handed off after 1 s, so it raced the hand-off. While the keys are on the write node, the first of 16 scans ends at 0.35 to 0.4 of the last one's time.
In the first round after a hand-off it was 0.8, in two runs of two, and about 0.5 in later rounds. A step then waits for the holder's reads for many turns, in which every other scan begins one too.
So large scans of cold keys can still run out of time together, and get `-OVERLOADED`. Only the limit that was set aside would order those.
The test now keeps its keys on the write node, and goes by the time that its loop has run. It gave 0.34 to 0.46 in 24 runs on an overloaded machine, against its limit of 0.7, and fails in a build in which steps don't take turns.

**Tried and dropped.**

- A limit on a reply's rows would have been ten lines, but replies of up to 64 MiB are promised.
- Skipping the survey for pages with no `LIMIT`. A scripted test of a hold depends on its round trip, and the survey also refuses an oversized reply before any value is read.
- Answering a repeated step with "forgotten", as a repeated fetch always was. With a quarter of all messages lost, one seed then finished no
  scan at all. Owners now keep the last step, and their latest checks, and answer a repeat again; that seed finishes 18.
