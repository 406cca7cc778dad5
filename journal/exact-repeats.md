# Refusing only what a library could have sent again

Area: gateway. Kind: decision. State: current.

**Problem.** Three designs had swung between doubled writes and refused innocents, because the gateway's memory of
writes was lossy. [The last](fence-by-key.md) forgot keys after 5 to 10 s, kept only slots beyond 512 keys, and lost its
place in a call at each hand-over. Testers (models) found six ways to double a write or tear a transaction with default
options, and four to get innocent writes refused.

**The check came first.** `GatewayLostCalls` runs three kinds of library and a bystander, with resets, cancellations,
reloads and stops at any byte. It asserts that nothing runs twice or in part, and that each refused write was sent
before on a lost connection, or follows a refusal. The old code, with reloads in place of stops, failed 12 of 12 seeds:
innocent writes were refused, and in 10 a version came back. The new code passed 58 of 60. The other two, like two
before them, were the check's own mistake: it took a plain write behind a refusal that had been read for a torn one.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| What is remembered | 8 bytes for each write: its slot, and hashes of its key and its whole text | Keys refuse other writes to a hot key. |
| Versioned writes | They leave marks too, which count only if a later write of the call has their key | Matching them by key would refuse newer versions. It would save two thirds of the memory in the rollout mix. |
| Transactions | One mark for the whole, one for each write, and one for each watched key | With only the whole, its end could run alone. With only the writes, one that never left would refuse its own repeat. |
| Where a fence keeps them | One shared hash table, whose cells name their owner | A Bloom filter needs generations and a process that clears them, and fences of watches last ten minutes. |
| When memory is spent | The oldest marks become slots | Forgetting doubles writes. |
| A stop | The session refuses, and the tracker judges its end like any other | A second parser knew nothing of `MULTI`. |
| Refusals that cancel calls, which raise fences | A lone write's refusal comes 200 ms late, [and no other's](bugs/QR4-late-refusals-renewed-the-quarantine.md) | The chain of origins let real resets pass. |

Releases 0.5.0 and 0.6.0 share the table of fences, and see whole slots. A stamp is stored inverted so that 0.6.0 does
not take a new `Detail` for its own, and add slots to it without marks.

## When a fence ends

After ten seconds. But a repeat over a thin link may take longer than that, so an *attempt* that began under the fence
stays under it. A busy innocent connection must not, so an attempt is ruled out once it has had more refusals than
writes were lost, or 8,192 more writes passed than refused. Over a pause it continues only for a remote client, between
large pieces, while most of its writes are refused, [apart from those](bugs/QR10-a-slow-repeat-with-gaps-or-small-pieces.md) that the lost call never got out.
These are still guesses.

**Wrong guess.** At first a fence's time stood still for any new connection that had yet to write. The generator's
connections for reads never write, so fences stood for 49 s. Only a check-and-set has calls before its repeat, so the
connection must now hold a watch.

## The exemptions

A hang-up within 100 ms, and an orderly close with a watch or in a `MULTI`, now raise a *lenient* fence. For writes, it
holds only in a connection's first call that writes. Lenient fences are common, so they are never folded into wider
ones, and have only half of the places.

| Exemption | Outcome |
|---|---|
| A hang-up within 100 ms | Gone for new connections. The scripts of PR1 to PR5 stayed right. It stays for connections that have written, as PR3's other worker sends the same commands as the killed one (reasoned). |
| A reset with every reply sent, from Jedis | Kept. We dropped it for nameless clients, which Jedis is before version 5. A program that connects for each `INCR` was then refused from its second request on. So a nameless client's prompt reset is fenced only if the kernel had shown its reply unread for 15 ms. |
| `QUIT` | Kept, with no new trial. PR2's tester had measured the alternative: of 200 clients that each sent `INCR` and `QUIT`, one was applied. No library is known to repeat after it. |

Without the first exemption, `test_innocence.py` once had an innocent write refused. The likely cause is a killed ioredis,
whose fence had up to 100 ms of writes whose replies it had read. The gateway now asks the kernel before it sends more
replies to such a library, which costs a system call each time.

A script that sends a write and closes without reading now loses equal writes for ten seconds. It looks like a short
timeout.

## A reset that only the client gets

See [GATE11](bugs/GATE11-a-reset-that-only-the-client-got.md). Waiting for all of a sender's older connections would
cost each new one up to 40 ms, for their delayed acknowledgements. So each shows a Bloom filter of one word, and only a
match waits. **Wrong guess:** unsent output was taken for a shut window, which needs no wait. But a local firewall's
drop also leaves it unsent, and 5 writes still doubled.

## Costs

A write takes 8 bytes for up to a minute, so 200,000 a second from clients with no name take 96 MB. That is bounded by a
sixteenth of `--memory`. The table of marks is a file of 16 MiB.

One connection sent 800,000 writes of 100 bytes, in pipelines of 4,000, to a gateway of one thread. The two programs
took turns, on a machine that had two to three times more work than cores. These are the gateway's CPU time for each
write, in ns, and its peak of memory after both kinds.

| | 0.6.0 | With marks |
|---|---|---|
| `SET` | 437, 490, 461, 518, 408, 538 | 510, 510, 551, 623, 591, 569 |
| `SET ... IFNEWER` | 512, 542, 521, 577, 522, 650 | 602, 646, 669, 618, 634, 714 |
| Memory | 17 MB | 31 MB |

The medians rose by 18 and 20%. A profile gives about 9% of the time to hashing and keeping marks, and 4% to the parsing
of `SET`'s options, which another fix brought. A deque in place of the ring of unanswered marks gained nothing: 567 to
674 ns, and 662 to 780. Most of this cost [has been won back](cheaper-marks.md) since.

The drain's parser, the chain of origins, the two generations of keys and the tables of keys are gone. But the code did
not shrink: marks, the exact hand-over and the probes took about 700 lines more than went.
