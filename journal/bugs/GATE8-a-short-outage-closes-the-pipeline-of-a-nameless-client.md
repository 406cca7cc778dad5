# GATE8: A short outage closes the pipeline of a nameless client

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** The write nodes stood still for 4 s under a long pipeline that began with a nil reply. The gateway closed the connection after 3 s, so the client could not know which writes had been applied.

**Cause.** `WholeCall::MustClose` guards go-redis 5 against its own timeout, and holds for every client that names no library.

**A fix, not yet tried.** Close only clients that are known to need it.

**Test.** `test_a_short_outage_does_not_close_a_pipeline` in `tests/known/test_gateway_clients.py`.
