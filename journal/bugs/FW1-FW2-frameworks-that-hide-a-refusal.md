# FW1, FW2. Frameworks that hide a refusal

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model testing stock libraries as a user would.

**FW1.** Eight threads made 800 calls of `cache.incr` with django-redis 5.2. None raised an error, and the counter showed
140 to 207. The library sends `EVAL`, takes any error for an overflow, and falls back to `GET` and `SET`.

**FW2.** keyv 5.6 dropped all 20 writes of a `setMany`, and `getMany` found none of 20 stored keys. It sends `MULTI` or
`MGET` across slots, and swallows `-CROSSSLOT`.

**Why they stayed open.** We thought that only scripts would cure the first, and they put an interpreter into the process that holds the
secret. Splitting batches would cure the second, and give up their atomicity in silence. Neither was tried.
[The manual](../../docs/clients.md#frameworks) says what works.

**Can the server make them loud?** We read django-redis 5.2, redis-py 4.3.4 and @keyv/redis 5.1.6, and built none of
these.

| Option | Why not |
|---|---|
| Another error for `EVAL` | The fallback catches every `ResponseError`. redis-py makes something else only of `NOAUTH`, `LOADING` and a few texts about passwords and clients. Each is false, and others retry on them or log in again |
| Close the connection at `EVAL` | That is loud for django-redis. But it loses the replies of all who share the connection, and starts a quarantine. Libraries that resend after a reconnect would loop, and a program that probes for scripts would break |
| Refuse a plain `SET` of a key whose script was just refused | The `SET` may come on another connection of the pool, or through another gateway. It would also break a lone `incr`, which is right today |
| Anything for keyv | `setMany` and `getMany` catch every exception, a lost connection too. No reply can pass that. In a trial, both calls threw only with `throwOnErrors` on keyv and on its store |

**FW1 is fixed** with no interpreter. The library has two fixed scripts, and a gateway sends the command that does the
same in the place of each: `INCRBY`, or an unlisted form of it that leaves an absent key alone. Both take the right
`+incrby`. Eight threads now count 800 of 800. `MULTI`, `INCRBY` and `EXEC XX` would have needed no new form, but their
reply must be unwrapped, and they can't stand inside a client's own transaction. A node of 0.6.0 does not know the form,
so until it is upgraded the library falls back as before. It also did after a fault, which is [FW3](FW3-a-fault-made-django-redis-count-by-itself.md).

**FW2 has no fix in the server.** No reply is loud, so the batch would have to run. Its bytes are those of any `MULTI`
across slots from node-redis, whose sender is promised all or nothing. Running the parts apart breaks that promise in
silence, and running them atomically takes transactions across shards, which is a feature.

**Tests.** `tests/clients/gateway/test_django.py`, and `tests/known/test_frameworks.py` for FW2.
