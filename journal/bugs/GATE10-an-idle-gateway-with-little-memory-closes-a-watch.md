# GATE10: An idle gateway with little memory closes a watch

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A gateway with `--memory 128MiB` and four threads closed its only client, which had watched 200 keys for 10 s.

**Cause.** `Session::Tick` counts memory as short whenever a value of 16 MiB would not fit in a thread's share, which is then always so.

**A fix, not yet tried.** Evict only when another client waits for memory.

**Test.** `test_an_idle_gateway_with_little_memory_keeps_a_watch` in `tests/known/test_gateway_clients.py`.
