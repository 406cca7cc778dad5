# The shape of the deep levels, and where values go

Area: storage. Kind: decision. State: current.

Both were measured with `benchmarks/variants.sh` at c5c43a4; [the method](disk-and-network.md#method). Each figure is one
run, or the range of two. "Deep" is the mean size of one copy's deep files, against the live data before compression.

## Tiered or levelled

The [levelled side](patches/levelled.patch) keeps one run a level, with a fan-out of 8. The policies differ only once a
shard holds dozens of hand-offs, so these runs have two shards of about 100 MB and tops of 1 MiB.

| | Tiered | Levelled |
|---|---|---|
| *state*: writes per core-second; p99; disk bytes per user byte; deep | 66,600; 7.2 ms; 8.0; 1.18 | 53,100; 14.1 ms; 13.2; 1.75 |
| *history* | 10,500; 5.3 ms; 4.4; 0.92 | 9,780; 5.6 ms; 4.9; 0.96 |
| *large* | 1,230; 4.8 ms; 4.6; 1.03 | 1,310; 4.6 ms; 5.0; 1.05 |
| `GET`s of any key after *state*, per core-second | 142,000 | 132,000 |

Tiered stays: it writes less on every mix, and much less on small values. Levelling should buy cheaper reads and less
space, and bought neither. Filters already spare a point read the extra runs. The deep size counts files that a merge has
just replaced, which are kept for 2 s, and with shards this small that punishes the side that rewrites more. Scans, where
fewer runs should help most, were not compared.

## Ten times the data, and the width of a tier

Writes per core at ten times the data were first measured at 71%, and again at 68%, against a goal of 80%. We took that for the cost of tiers.
But the small set was 1.1 GiB under tops of 512 MiB, so half of it never reached a merge; the goal is for data of five times the budgets.
A disk too small for 45 GiB can hold an exact model of it: a quarter of the shards, budgets and data. Closed loop, one run each, at bc06179:

| Tier width | Data | Writes per core-second | Merge nodes' µs for each write | Absent keys per core-second | Meter scans |
|---|---|---|---|---|---|
| 6 | 1.1 GiB | 183,000 | 1.48 | 203,000 | 7,200 |
| 6 | 11 GiB | 175,000 | 1.97 | 57,000 | 7,000 |
| 12 | 1.1 GiB | 201,000 | 1.42 | 255,000 | 10,800 |
| 12 | 11 GiB | 168,000 | 2.11 | 43,000 | 6,100 |

The small set never has a tier, so its two rows show the noise. Ten times the data thus does 87 to 95%. We expected a width of 12 (one constant,
`kTierWidth`) to save half a rewrite. It saved nothing that a run of one merge cycle shows, and reads have more runs to try, so 6 stays.

Reads fall so far at 11 GiB because the model's 16 MiB caches no longer hold the filters, and each run tried costs a read of 5 KiB.

## The size at which a value moves to a value file

| `large_value_bytes` | *state*: writes per core-second; disk | *history* | *large* |
|---|---|---|---|
| 512 B | 90,900; 4.78 | 13,300; 3.34 | |
| 1 KiB | 87,700-94,000; 4.71-4.95 | 13,100; 3.30-3.34 | 1,500-1,510; 3.31 |
| 4 KiB | | 13,100; 3.35 | |
| 16 KiB | | 13,300; 3.54 | |
| 32 KiB, so that all stay in tables | | | 1,510; 5.62 |

p99 was 4.5 to 6.9 ms throughout. The empty cells were not run: all of *large*'s values are 16 KiB, and only one of
*state*'s in 1,024 is over 512 bytes.

1 KiB stays. From 512 B to 4 KiB nothing can be told apart, and beyond that the disk pays. Part of the last row's cost is
the log, which at that commit compressed only values bound for value files.

## The size of the top

*state* in a closed loop, 7.5 million keys (1.4 GiB), 15 s, one run each.

| `top_bytes` | Writes/s | Per core-second | p99 | Disk bytes per user byte |
|---|---|---|---|---|
| 96 MiB | 1,246,000 | 260,000 | 32 ms | 5.5 |
| 256 MiB | 1,273,000 | 257,000 | 33 ms | 4.8 |
| 1 GiB | 1,449,000 | 377,000 | 36 ms | 3.6 |

The default stays 1 GiB. Its figure flatters it, though: two such tops can hold all this data, and little reaches a deep
merge in 15 s. The published comparison therefore uses 256 MiB.
