# FW1, FW2. Frameworks that hide a refusal

Area: gateway. Kind: bug. State: open.

**Found by** a model testing stock libraries as a user would.

**FW1.** Eight threads made 800 calls of `cache.incr` with django-redis 5.2. None raised an error, and the counter showed
140 to 207. The library sends `EVAL`, takes any error for an overflow, and falls back to `GET` and `SET`.

**FW2.** keyv 5.6 dropped all 20 writes of a `setMany`, and `getMany` found none of 20 stored keys. It sends `MULTI` or
`MGET` across slots, and swallows `-CROSSSLOT`.

**Why they are open.** Only scripts would cure the first, and they put an interpreter into the process that holds the
secret. Splitting batches would cure the second, and give up their atomicity in silence. Neither was tried.
[The manual](../../docs/clients.md#frameworks) says what works.

**Tests.** `tests/known/test_frameworks.py`.
