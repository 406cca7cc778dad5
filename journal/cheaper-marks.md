# Winning back what the marks cost

Area: gateway, speed. Kind: decision. State: current.

**Problem.** [Exact repeats](exact-repeats.md) and the parsing of `SET`'s options had raised the gateway's CPU for a write by 18
to 20%. The machine was noisy and had no hardware counters, so callgrind counted the instructions. One connection sent
pipelines of 4,000 writes to a gateway of one thread. Values had 100 bytes, or 50 to 300 in the mix, of which a third are plain.

| Instructions for a write | `SET` | `SET ... IFNEWER` | Mix |
|---|---|---|---|
| 0.6.0 | 1,381 | 1,471 | 1,542 |
| With marks | 1,568 | 2,013 | 1,972 |
| The processor's CRC, and the usual forms as a short cut inside `ParseSetWords` | 1,367 | 1,576 | 1,631 |
| **Those forms before any parsing, the CRC unrolled, and a deque for unanswered marks** | 1,308 | 1,503 | 1,565 |

By function, in the mix:

- **The two hashes** took 290 with XXH3, and about 140 with two interleaved CRC-32Cs, before the unrolling. Texts of under 16
  bytes or over 1 KiB keep XXH3. A CRC is linear, so the two are joined by a product: with a third CRC, equal changes in both
  could cancel. No release has the old marks.
- **Parsing** took 147. As a short cut it still took about 60, which went into building and destroying an `expected`. Now the
  rights, the mark and the write node's fast path all ask `IsPlainSet` and `IsPlainSetIfNewer` first, so those forms are never
  parsed. Others still are, up to three times for a restricted user.
- **The ring of unanswered marks** took about 40 for its bounds, and for growing again each time that it had run empty. A
  deque costs an idle connection about 600 bytes more.

## Time

These are the medians of nine turns, in ns, with the lowest and highest. The noise is larger than what is left.

| | `SET` | `SET ... IFNEWER` | Mix |
|---|---|---|---|
| 0.6.0 | 368 (344 to 392) | 402 (382 to 427) | 557 (429 to 622) |
| With marks | 389 (330 to 409) | 439 (363 to 545) | 622 (509 to 658) |
| Now | 377 (303 to 438) | 420 (365 to 445) | 585 (507 to 634) |

Side by side under `tercet bench`, at 120,000 writes a second, **the gateway still costs 2% more than 0.6.0's:** 2.22, 2.19, 2.23
and 2.07 µs against 2.18, 2.13, 2.18 and 2.04. With write nodes and backups it was 10.47, 10.60, 10.10 and 9.52 against 10.41,
10.60, 10.56 and 9.52.

## Not done

| Option | Why not |
|---|---|
| Hash only a versioned write's key and version | It would refuse a write that no library has sent before. |
| Hash only when a connection is lost | An answered write's text is gone by then. |
| Spare `MayRepeatAKey` its hashes | It runs on the write node, and only for `MSET`, which is under 2% of the mix's requests. |
