# One look at the doubts for each input

Area: gateway, speed. Kind: decision. State: current.

**Problem.** When its processes stalled again and again, 0.7.0 [served less than 0.6.0](bugs/STV1-a-starved-cluster-serves-less-than-before.md).
In a profile under such a stutter, `SenderQuarantine::Covers` took 36% of the gateway.

A connection that has written and then waits for 400 ms posts a *doubt*, since its client may have given up unseen. So a
stall puts every busy connection in doubt, and a stream stays so until it has once had all its replies. Three things followed.

- **Each write met every doubt of its sender.** 0.6.0 let versioned writes by. [Exact repeats](exact-repeats.md) looked each
  up, once for each doubt, in a table of 16 MiB. The work grew with the connections, and kept them from catching up.
- **No write could take the fast path** of `DispatchRun` while any doubt stood.
- **A write that waited for the doubts' answers asked again whenever more input arrived.** An answer takes up to 5 ms, so a
  steady stream could wait for as long as it lasted. 0.6.0 had this too.

**The rule.** A library hangs up before it sends again. So one look at the other connections serves for all the input that
had arrived before it, whatever comes later. A doubt that has answered is out of the way until that input ends. Besides, each
fence has a Bloom filter of its marks in 496 bytes, so that the lookups which remain seldom reach the table.
No verdict has changed.

| Option | Why not |
|---|---|
| Let versioned writes by, as 0.6.0 did | One can undo a later write of its call that cleared the version. |
| Make them all wait for the look, with no lookup | A lone `IFNEWER` would wait 5 ms beside any stalled pipeline. Not built. |
| End a stall when replies flow again | Some libraries time a whole call. Not built. |

## Runs

Two clusters ran side by side on two cores each of a busy machine, with 64 shards, three write nodes, a merge node, two backups
and a gateway. `tercet bench` sent the default mix on 64 connections for 20 s. One thread stopped and continued the processes
of both, for half of the time. Each cell has 0.6.0 first, and then the program that ran beside it.

| Stutter | Offered | Before: writes/s | Gateway's µs a write | After: writes/s | Gateway's µs a write |
|---|---|---|---|---|---|
| All at once, 0.3 s | 100,000 | 88,753; 67,089 | 2.04; 4.29 | 88,128; 88,470 | 2.07; 1.97 |
| The same, another seed | 100,000 | 95,836; 84,864 | 2.25; 3.47 | 96,649; 99,193 | 2.20; 2.10 |
| The same | 100,000 | 83,412; 73,239 | 2.07; 2.81 | 83,324; 83,280 | 2.17; 2.02 |
| The same | 100,000 | 99,540; 94,931 | 2.16; 2.48 | 95,717; 97,774 | 2.26; 2.16 |
| Each by itself, 0.3 s | 120,000 | 74,426; 87,667 | 4.24; 3.87 | 80,566; 81,760 | 3.89; 3.53 |
| Each by itself, 0.1 s | 120,000 | 119,252; 119,303 | 2.35; 2.44 | 118,555; 119,560 | 2.55; 2.40 |
| All at once, 256 connections, `--sets-apart` | 100,000 | 80,039; **27,434** | 4.52; **18.0** | 76,415; 82,582 | 4.82; 3.41 |

The last row is the collapse, with 6,171 `OVERLOADED`. The first row's second pair has this change alone, and the others have
[the cheaper marks](cheaper-marks.md) too. The rule and the filter were not measured apart. The worst pause was longer than
0.6.0's in four of the seven pairs after the change, by at most 0.7 s.

**Wrong guesses.** The write nodes played no part that these runs show: in the first six pairs their CPU for a write was within
5% of 0.6.0's, before the change. `AdvanceLanes` can spend a turn's share before `AdvanceArrivals`, but only arrivals fill the
lanes, so that ends by itself. It was left alone, and a bystander's wait beside heavy lanes was not measured.

**What remains.** A connection that sends only versioned writes asks no question, so each of its writes still tries the filter
of every doubt. With 256 connections that was an eighth of the gateway's time.

The doubt of a call with over 512 marks held back only guarded writes. That was [QR7](bugs/QR7-a-versioned-write-passed-a-long-calls-doubt.md).
