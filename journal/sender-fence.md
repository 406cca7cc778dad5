# The sender's fence

Area: gateway. Kind: decision. State: narrowed by fence-by-key.md.

This page describes 0.5.0. Since 0.6.0 a fence [covers only keys](fence-by-key.md).

**Problem.** Libraries send writes again after a timeout or a lost connection, and some go on with half of a transaction. Release 0.4.0 knew a repeat by its first 2 KiB.
A model acting as tester showed ten ways past that, one of them with other bytes ([GA1](bugs/GA1-a-check-and-set-loop-added-twice.md)).

**No server can be exact.** In one run a library loses the reply to `INCR n`, and repeats it. In another, the program has had a reply or an error, and sends a new `INCR n`. If both look alike at the socket,
the server sees the same bytes at the same times, and the right totals are 1 and 2. So it must refuse some innocent writes, or run some repeats. No finite memory is enough either, since a library may wait for any time.

**Rule.** A connection ends badly if it has a watch or an open `MULTI`, or if a write of it may have run while its client may lack the call's replies. That sender's writes to the slots concerned are then refused for ten seconds.
`gateway/trail` gives the verdict, `fences` is the table, in a file that all processes map, and `gate` checks writes.

## Choices

| Question | Set aside | Chosen |
|---|---|---|
| Who is the sender? | Address and login, as all of a machine's programs share those. Account and cgroup alone: in the test of all libraries, one timeout of go-redis gave each other program 368 to 984 errors | The hash of the process's `auxv`, which forks share and another start changes. A thread finds it in `/proc`. An unknown part matches everybody |
| The repeat may overtake the hang-up, which another thread has yet to read | Announcing stalls alone, which misses a short timeout or a frozen gateway | One epoll set reports the ends of all sockets, and each batch of writes asks it first. Stalls are still announced, as doubts, for other processes and for a close that is stuck behind unread input |
| Did the client read its replies? | Fencing every writer that closes | `sock_diag` for this machine, and otherwise the reset that a close with unread input sends |
| A client may close only its sending side | Trusting that its socket still reads: behind `socat` a repeat then ran, which 0.4.0 had caught (FG5) | That counts only if the close came right behind its commands |
| Jedis closes every connection with a reset, as we recall from its source; it was not run | Fencing it each time | A reset is innocent for it after a quick call, and for a client with no name that was seen to read. [No more can be known](bugs/GJ1-a-nameless-client-that-resets-is-fenced.md) |
| The table of doubts is full | Making writers wait: 300 idle half-closed connections stopped all writes (FG4) | That connection is closed and judged at once |

Two wrong guesses showed only with real sockets. A socket that is closed with input unread vanishes before its reset arrives, and so passed for a remote one that had acknowledged everything: about one race in some hundreds counted twice, and none of 6,000 afterwards.
And a Unix socket's orderly close after a half-close looks like a failure.

## Innocent refusals

Four programs of redis-py each sent pipelines of 100 writes over 100,000 meters for 70 s, in one run on a busy machine. A write node was killed, another was frozen, and the gateway was reloaded. That fenced nothing. Then came a failover of 5 s.

| Program | Writes | Refused |
|---|---|---|
| No timeout, `IFNEWER` | 240,800 | 0 |
| No timeout, plain `SET` | 243,400 | 0 |
| Timeout of 3 s, `IFNEWER` | 240,300 | 0 |
| Timeout of 3 s, plain `SET` | 242,000 | 33,694, of which at most 100 were the repeat |

Where the gateway can't name a sender it takes a wider one, since a guess could miss a repeat. Each of these was shown on real processes, and refuses a program that lost nothing.

| When | Who is refused | Why it stays |
|---|---|---|
| 800 programs of one user, and one of another, hung up inside `MULTI` in half a minute | A third user's connections that opened in the first ten seconds or so, once each | The table was full, and two users' fences were [folded](bugs/JL6-JL7-JL13-the-table-of-fences.md) into one. To forget either could let half of a transaction run |
| An old process is frozen, and has a TLS connection that has yet to shake hands | Every plain write, after 2 s, until that process wakes or ends. With no such connection, none | The process has not listed that sender, which may have written since |
| A program hangs up with a reply unread, and a child had [inherited](bugs/GJ3-a-child-passed-for-the-sender.md) its socket | Its account's other programs in its cgroup, on that slot, for 10 s. With no child, none | Either holder may be the one that repeats |

## What remains

A repeat runs if it comes after the fence, from another sender or at another gateway, or if the last reply was taken by a proxy or a remote machine that then closed in order.
Each is the case of the proof above. A repeated `IFNEWER` changes nothing, but gets the reply of a write that lost.

## How long a fence lasts

Each stall of a call began the ten seconds anew, since a library that is kept waiting has yet to get to its repeat. So one slow call in every ten seconds fenced a program for good, and the history checker had been given the same rule.
Now the fence's time only stands still while a call waits, and begins anew when a client gives up on one. A library still has ten seconds of its own. A cap on the whole would have let a repeat run in a long outage.

The checker demands that too. It also allows "left out" only after half a second of refusals with no success between, and only until the gateway must know that the last was read. No fault test on real processes allows it.
`GatewayLosesAConnection.SlowCalls*` and `Checker.*` hold these.

Two seeds in about 3,000 then broke the rule for fences, both only in the keys of the client that tests expiry. In the one whose history we read, its connections had ended just after `-CLUSTERDOWN`.
An error made the recording client ask for the map, which no history records, so it went without a reply. Excusing such connections made that seed pass, but was too wide. The client now asks a gateway for no map after a refusal.
