# Fencing only what can be repeated

Area: gateway. Kind: decision. State: replaced by exact-repeats.md.

**Problem.** [The sender's fence](sender-fence.md) of 0.5.0 refused a sender's writes to every slot that its connection had written in the last 5 to 10 s, whenever any reply was unread.
A model acting as tester showed that this stopped more writes than faults did, [on a healthy cluster](bugs/PR1-PR5-the-fence-refused-innocent-writes.md).

**Rule.** It stands above `Trail`. A fence covers the keys that the unfinished call had sent to a node. A client that quits, closes in order with all read, or hangs up within 100 ms raises none. A refused write never renews one.

| Script | 0.5.0, as the tester reported | Now, one run | Which part cures it, by reasoning |
|---|---|---|---|
| PR1, a cancelled `GET` | About 70% refused | 0 of 1,878 | Either the keys of the call, or the 100 ms |
| PR2, a cancelled request | All, for good | 0 of 1,580 | The 100 ms. Without it, that refusals renew nothing |
| PR3, a stopped worker | About 75% | 0 of 1,762 | The keys leave one in 2,000, and the 100 ms none |
| PR4, an unused watch | 98% | 0 of 456 | Either the orderly close, or the watched keys |
| PR5, a write behind a fenced one | 100 of 100 passed | 0 of 100 | The bar |

The parts were not measured apart. No speed was measured: a plain write now costs one hash of each key, and one with `IFNEWER` nothing.

## Where a call begins

This is the hard part. A pipeline may come in pieces, and each may be answered before the next ([GA3](bugs/GA3-a-long-pipeline-lost-its-start.md)).

| Option | Why not |
|---|---|
| Every rest ends a call | That is GA3 |
| Ask the kernel, once a call stalls, what is unread | By then the client has written its last piece, and read all the earlier replies |
| Ask the kernel as each piece arrives | It costs a system call for each call, and the last piece still wins the race: its client reads within microseconds |
| Keep 5 to 10 s of keys | A busy connection has more than can be kept, so that is the old fence |

So `Trail::FindSeam` uses what it can get cheaply. A small call from a client that has always waited for its replies ends at the next input. Otherwise a local client's unread replies prove that the call goes on, and a look during a rest proves that it is over.
With neither, the call before is kept too. For another machine there is no proof, and the old 5 to 10 s stay, but only after pieces of 4 KiB or commands that were sent ahead.

Two guesses about libraries earn their cost, and stay. A busy connection of ioredis never rests, so its whole life would be one call, and killing a worker would fence every slot. Such libraries are known by name.
Knowing them by their behaviour would take redis-py for one, as it may write a small piece before a large value. And Jedis resets every connection that it closes, so in a container its pool would fence its last keys again and again.

**Wrong guess.** At first a new call dropped the last one's keys at once. An existing test, whose client is stuck in half a command, then counted twice. Now they go only when the input ends with a whole command.

**What is lost.** A repeat of small pieces runs if each was answered before the next came, and the client is on another machine or behind a proxy, and it never sent ahead. Behind a local proxy, large pieces older than the last two are missed too. 0.5.0 fenced both.

## Every fence ends

In a container, a cancelled call whose reply is unread ends in a reset, which must raise a fence. With two shared counters, refusals of one then cancel calls on the other, for ever.
Sparing every reset that follows a refusal would let repeats run when a firewall resets many connections at once ([JL1](bugs/JL1-JL3-JL11-replies-were-taken-for-read.md)). So such a fence inherits the origin of the one that refused,
and none is raised once that is ten seconds old. A chain ends within twenty.

A call that stalls still keeps a fence, since its library has yet to get to the repeat. Outside an outage that now ends after a minute.
Once refused writes no longer counted as written, no tick looked at such a call. `SlowCallsLengthen*` showed that, by a millisecond, and only after other changes had shifted its timing.

A fence's bar does not linger for 250 ms, or a client that retries a fenced key would shut out its whole tag. With the bar, a client that is always in the middle of a command stayed refused for good, as an existing test showed.
Ending every bar for such a client broke `GatewayOrder.ABarLastsForAsLong*`, and rightly. Only a fence's bar gives way, ten seconds after its last refusal.

## Beside release 0.5.0

Importing the old file at a reload would miss what the old process raises afterwards, as it does for as long as it keeps TLS connections. So the table keeps its layout, and the keys lie in a second file.
A stamp ties the two. It is in the field that 0.5.0 overwrites whenever it widens a fence, and a fence whose stamp does not match covers its slots whole.

## What was deleted

The search of `/proc` for a socket's process and its thread, the lists of senders that processes kept for each other, and the rules for keyless transactions, for `QUIT`, for a script's empty `MULTI` and for a nameless client's reset.
A frozen older process now holds back everybody's plain writes, and not only those of its senders. Fifteen flags of `Trail` became four enums.
The fence's files did not shrink: keys, the second file, the chain and the senders' names cost as many lines as went.

## How the tests were seen to fail

Both tests of `test_innocence.py` fail with 0.5.0, whose shared counter is never served again. So do 10 of the 13 new cases of `test_sender_fence.py` and `test_stops.py`. The others hold what 0.5.0 did right: pieces, and a reset on a Unix socket.
The new tests in the simulator were not run against the old code.

## What a second try found

A model that did not write the change tried it with redis-py 7 and redis-rb 4.8: locally, from another network namespace, and through HAProxy 2.6. Three things were worse than in 0.5.0. The sections above describe the first design.

| What broke | How it showed | Now |
|---|---|---|
| The start of a call | Through HAProxy, redis-py's pipeline of 6 counters timed out, and all 6 counted twice. Three simulated tests had been padded to pass | All count once, and the padding is gone |
| A lost watch | `WATCH lock`, `MULTI`, `SET data`, `EXEC` ran unwatched on the next connection ([SL3](bugs/SL3-a-transaction-with-no-key-passed-a-lost-watch.md)) | It covers its slot again. The orderly close alone cures PR4 |
| A frozen older process | Every sender's plain writes were refused while it lived | Processes list their senders again |

**The start of a call.** The kernel's word that all replies are read proves nothing behind a proxy, and no proxy can be recognized. So only a library's habits may shorten the 5 to 10 s.

| Option | Result |
|---|---|
| Always keep 5 to 10 s | Right, but one cancelled `GET` in a container would fence all those keys, which is PR1 |
| Hold a write to an earlier key, and refuse it only if more input follows | Not built. A repeat that pauses between its pieces would pass |
| Trust small calls only of libraries that buffer their pipelines | Chosen. redis-py writes a small piece before a large value, so a call ends only between two small ones |

"Small" is under 1 KiB, since the first packet of a large piece may arrive alone. A busy connection now drops repeated keys before it falls back to slots.
The cost is that a nameless library's timeout fences its last 5 to 10 s on the gateway's machine too. PR1 to PR5 stayed right.

**Still open.** From another namespace, the services of PR1 and PR2 had no refusal in one run. But a service that cancels one request in ten had 1,779 of 2,427 answered writes to its shared counter refused in a minute, and 80 of 6,628 to other keys.
Each cancellation with a reply unread is a reset, which the gateway can't tell from the network's. And a proxy that is killed within 100 ms of a call's start passes for a client that cancels (reasoned, not run).
redis-rb did not send its pipeline again after a timeout, so it showed nothing.

The three new tests on real processes fail with the first design: `test_they_belong_to_it_also*`, `test_a_transaction_that_names_none*` and `test_an_old_process_that_freezes_holds_back*`.
