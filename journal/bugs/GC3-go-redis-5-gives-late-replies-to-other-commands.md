# GC3. go-redis 5 gave a pipeline's late replies to other commands

Area: gateway. Kind: bug. State: fixed in part.

**Found by** the test of all libraries through kills and a freeze, on a busy machine. **Fixed,** but for the pipelines named below.

**How it showed.** In a failover that took 5 s, a `GET` of go-redis 5 returned the value of another key.

**Cause.** The library decides by a pipeline's first error whether its connection may go back to the pool, and a nil counts as an error. If that comes first and the timeout of 3 s later, the connection is kept with replies still to come.

It does the same with Valkey 9.1: under `CLIENT PAUSE 4000 WRITE`, a pipeline of `GET absent` and `INCRBY n 7` times out, and the next `GET absent` returns 7. With the two commands swapped, it returns nil.

**Fix.** The gateway keeps a nil or an error back until the rest of its pipeline has its replies. The timeout is then the first error, and the library closes the connection.

At first this was rejected, since for a client that shares one connection among its callers, an outage of one slot would delay even the replies before it. Two limits remove most of that cost.
Libraries that name themselves with `CLIENT SETINFO`, as today's do, are left alone. And the wait ends as soon as the client begins another pipeline, which go-redis never does before it has all its replies.

Closing the connection instead would have turned the wrong result into an error, but would also have cut off every client that waits patiently.

**Second fix.** The nil waited in the ring of commands, so it had to leave when that was full, or when a command across shards waited for it. It now waits in an outlet behind the ring, while the commands go on.
Input belongs to the same pipeline if the last piece was cut, was large, or had more behind it in the socket. A client that sends while it is owed replies, or for over 6 s, is not go-redis, and gets the old rule.

The outlet takes a client's share of the memory for replies, which is at most 32 MiB. Past that the nil leaves. If the pipeline is then stalled 2.6 s after its last input, the connection is closed, so the library finds an error and no late reply.

A wrong guess: the wait first lasted until 3 s after the deadline. That delayed the deadline's own errors, which two tests caught.

Closing every stalled pipeline, with no outlet, would have been shorter. But hiredis and Debian's redis-py give no name either, and sit out such outages today.

A model acting as tester then found three bugs in that fix, all with slow pipelines on a healthy cluster. The silence made phpredis time out (GG1). And since no reply left, the pipeline passed for stalled: it was closed (GG4), or the writes of a client that had closed its sending side were refused (GG5).
So a reply that is kept back now counts as progress, a pipeline that makes progress gets its nil after 0.8 s, and only an outage leads to a close. `GatewayWaits.ANilNeitherSilences*` covers the first.

One gateway seed in 500 then showed that close for a client that plainly streamed, in pieces of over 1 KiB. One that begins three pipelines while it is owed replies now counts as streaming, whatever their size.

**Streams.** Under the old rule a stream's nil still waited for all dispatched commands, or for the next pipeline to begin. A busy stream always has commands under way, and its input seldom ends between two, so replies stood for up to 0.8 s.
The first cure held nothing while a client was seen to stream. A model that did not write it showed that this gave go-redis a new wrong reply: four packets of one call that end between commands pass for a stream, and a nil behind them left before a stalled command. No rule on how input arrives can tell the two apart.

The library heeds only the first nil that it takes for an error. "Hold nothing once a nil has left" is still wrong, since it reads the nil of `SET NX` as a plain false. So a stream's nil is let through only if one of its own kind came before it in what is surely the same call. The kinds are reads and versioned writes.
That assumes only that a program does not read the replies of `IFNEWER` in two ways within one pipeline. A stream that has given no name still waits for the first nil of each kind, and behind errors. What that costs under load was not measured.
`GatewayWaits.ANilWaitsInACallThatPassesForAStream` failed with the first cure, and `AStreamGetsItsNilsAtOnce` with the old rule.

**Cost.** In an outage, a client with no name gets nothing from its first nil on until its pipeline is done. If the nil had already left, it may lose its connection.

**What remains.** A pipeline that times out while its replies flow. Replies are then in the library's socket whenever it gives up, as with any server. Only closing every such pipeline after 2.6 s would help, and that would end all bulk reads by hiredis.

**Tests.** `test_a_pipeline_that_timed_out_leaves_no_reply_to_a_later_command`, `GatewayWaits.ANilWaits*`, `GatewayCrowd.APipelineThatStalls*`; for what remains, `tests/known/test_go_redis.py`.

**Seen to fail** in today's code. With no nil kept back, both of `GatewayWaits.ANilWaits*` failed, and all three cases of the first test: in one, go-redis read `1` for an absent key, and in two the gateway closed the connection.
Without that close, `GatewayCrowd.APipelineThatStalls*` failed.

## Why the rest has no fix

Take a pipeline whose first reply is a nil, and whose replies are longer than the library's buffer. Let the server send them all at once, which is the most that it can do. The program reads the nil, stands still past its timeout, and later takes the connection from its pool.
The stale replies are in its own socket, and it can read them before the server learns of the new command. So only a server that has closed the connection beforehand is safe, and it must do so after every such pipeline, of every client that gives no name.

We also weighed falling silent around the third second, and then sending one byte to see whether anybody reads it. That needs a local client, the default timeout and a known start of it, so it would be one more guess.

`test_a_nil_does_not_make_a_slow_pipeline_pass_for_one_that_was_given_up` covers GG5.
