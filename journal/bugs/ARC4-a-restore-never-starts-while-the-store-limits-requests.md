# ARC4: A restore never starts while the store limits requests

Area: archive. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A mock of S3 took 300 requests a second, and answered the rest with `503 SlowDown`. A restore of 256 nearly empty shards had not begun after 100 s. With no limit it takes 2 s. Sweeps failed too.

**Cause.** `S3Store::Ask` gives up after four quick tries, with 32 requests at once and no shared backoff. One such failure repeats a whole job of hundreds of requests.

**A fix, not yet tried.** Back off together, and repeat requests in place of jobs.

**Test.** `test_a_restore_ends_while_the_store_limits_requests` in `tests/known/test_repository.py`.
