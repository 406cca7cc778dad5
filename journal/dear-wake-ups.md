# What a wake-up costs on a virtual machine

Area: speed. Kind: decision. State: current.

**Result.** Longer rests, huge pages for the program's text, and a heap in huge pages from the start were all tried on real
machines, and none is kept. Two small savings in TLS are. The rests lost only because other changes had removed the
wake-ups that they would have saved.

## The problem

In [trial 1](fleet-of-0.7.0.md) an owner with 12,700 writes a second used 0.48 of a core, where the same writes take 0.05 on
one machine. Its loop woke 2,800 to 3,400 times a second, its log's thread 1,150 times, a backup 1,200 times and a gateway
2,200. That is about 100 µs for each wake-up.

The profile of the loop was flat, and functions of three instructions, such as `EVP_CIPHER_CTX_get_iv_length`, had up to 1%
each. We infer that the processor's caches are cold after every sleep. The guests have no hardware counters to show it.

| Part of an owner's loop, with all that it calls | % |
|---|---|
| System calls | 37 |
| Of those: waiting and being woken; sending; reading | 12; 12; 7 |
| OpenSSL, beside its system calls | 20 |
| Of that: the cipher; clearing its errors; making and freeing its read buffer | 2; 2; 3 |
| Taking in the gateways' requests; flushing; committing | 9; 4; 3 |

## Rests

A loop that rests 2 ms after each turn, unless a timer is due, serves several packets for one wake-up. These are cores of
12 owners, 12 backups and 14 gateways at 152,000 writes a second, as means of two or three turns of 5 s.

| Program | Rests | Owners | Backups | Gateways | Pipelined p50, ms | Lone p50 |
|---|---|---|---|---|---|---|
| [The first patch](patches/rests-by-file.patch), at 8 ms | None | 4.15 | 2.15 | 3.95 | 25 | 15 |
| | 2 ms, all roles | 3.6 | 1.95 | 3.5 | 28 | 20 |
| The same at 16 ms | None | 3.75 | 2.0 | 3.5 | 34 | 13 |
| | 2 ms | 3.15 | 1.9 | 3.15 | 38 | 20 |
| | 4 ms | 3.1 | 1.85 | 2.95 | 40 | 24 |
| | 4 ms, holders alone | 3.65 | 1.8 | 3.55 | 34 | 14 |
| The same at 32 ms | 4 ms | 2.75 | 1.8 | 2.55 | 60 | 24 |
| All steps as built, at 16 ms | None (kept) | 3.57 | 1.77 | 2.77 | 33 | 12 |
| | [2 ms, owners and gateways](patches/spare-wake-ups.patch) | 3.4 | 1.93 | 2.63 | 39 | 20 |
| | 2 ms, all roles | 3.37 | 1.8 | 2.67 | 39 | 20 |

On the first patch they saved an eighth, so we built them. But by then [thin readers](thin-readers.md) kept to the rounds,
[lookups were gathered](gathered-lookups.md), and [cancelled timers woke nobody](one-slow-tick.md). What was left was 5% of
owners and gateways, or 3% of all, which is within the turns' spread. A lone write paid 8 ms for it. So they are out.

The row at 32 ms was the useful one. It showed that half of the cost followed neither the writes nor the beat, and sent us
to the reads and the timers.

## Pages and buffers

Each application host ran two gateways with equal loads. One had the change for 10 s, and then the other. The figure is its
CPU against its neighbour's, over 14 such pairs. The same trial on owners said nothing, since their shards moved at each restart.

| Change | Mean | Range |
|---|---|---|
| The program's text in huge pages | 1.007 | 0.97 to 1.04 |
| And the heap in huge pages from the start | 1.002 | 0.97 to 1.03 |
| OpenSSL's read buffer from the thread's own cache | 0.979 | 0.94 to 1.00 |

**We had guessed that walks of page tables were most of the cold start.** Huge pages in the guest changed nothing. The host
may back them with small ones.

The last row raised the allocator's limit for that cache, which could hold megabytes more in each thread. So a connection
now takes a buffer of one record, which fits the cache, and the large one only after a large read. OpenSSL's errors are
cleared only if there are any. Neither was timed again by itself.

## Not tried

- **TLS in the kernel** would remove most of OpenSSL's fifth, but needs a module that not every machine has, and so two paths.
- **The package's profile-guided build** packs the hot code into fewer cache lines, and should gain more here than on one
  machine. Its build did not end while we held the machines. All figures of the fleet are of plain builds.
