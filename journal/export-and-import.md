# Export and import are clients, with two commands of their own

Area: tools. Kind: decision. State: current.

**The problem.** There was no way in from Redis, no way out, and no undo. Replaying a dump with `IFNEWER` restored none of 490 deleted keys, since each remembered its version, and nothing said so.

## How a row gets in

| Option | Why not |
|---|---|
| `SET ... IFNEWER` and `DELIFNEWER` | A row with no version would clear a stored one. `--missing` needs "if absent" and a version in one step: `SET NX` leaves a key that was never there without one, so any late message would then win. |
| A `MULTI` for each row | It takes four commands, and still can't say "if absent, keep the higher version". |
| Installing files | That skips debt, the versions' rule and the archive. |
| **One command, `IMPORT`** | Chosen. It is one row of the command table, and each of its three rules may be repeated. |

After an outage the client sends again the first write that failed and all that followed it. Repeating only the failed ones would let a file's earlier row overwrite a later row of the same key.

The first version let `OVERWRITE` skip the lookup for deletions too. Its test found that the version was then forgotten at once, because only a decided write gets a deadline for it.

## How a row gets out

No scan showed deleted keys, and an export without them would let late messages bring those keys back in the new cluster. `EXPORTFROM` asks with `Query::with_deletions`.
Inside the search such a deletion passes for a live row, so paging and overlaying need no second version. The caches of dead ranges and of gaps are passed by, as they would hide it.
While a cluster still has holders of 0.3.0, those ignore the field, and an export then lacks the deletions in their files.

The commands run a gateway of their own on a socket pair, unless they are told of one. So they have no routing code, and work in a cluster that has no gateway on that machine.

## Files

CSV needs a header. Guessing without one would load a header of unknown names as a key, or take a third column for a version. The header also shows the separator, so there is no sniffing.
libcsv was not used: it is LGPL in a static program, and counts no lines. An expiry below 10^11 is refused, since it is surely in seconds and would delete the key.
Of 63 variants of two sample files, as spreadsheets and editors save them, none was misread; seven were refused with a line.

## Speed

One run each, on a machine with a load of about 40 on 32 cores; a local cluster with two write nodes; 2 million rows with values of 100 bytes.

| Command | Rows a second | Its CPU for a row, gateway included |
|---|---|---|
| `import` of JSON Lines, of CSV | 205,000; 192,000 | 2.1 µs; 2.0 µs |
| `export` of 4 million, in 22 MB of memory | 625,000 | |
| `delete` | 121,000 | 0.8 µs |

`export` and `delete` read one shard at a time. Several at once would be the next gain.
