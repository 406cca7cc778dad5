# SU1, SU2. Gateways and write nodes kept the memory of every burst

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. Pooled connections each sent one deep pipeline, and then a few writes a second. A gateway with `--memory 256MiB` kept 900 MiB, and a write node nearly three times its formula.

**Cause.** Each connection has a ring as large as its deepest pipeline, which nothing counted. A gateway freed it after a second of silence, and a node never did for a gateway's client.

**Fix.** Both use one kind of ring, which counts its size. Once the rings of a node pass 8 MiB, or those of a gateway a sixteenth of its memory, each gives back what it does not use as its replies leave.

**Not chosen.** Shrinking once a second would leave a quick round of bursts unbounded. Always shrinking would make every deep pipeline allocate.

**Cost.** Past that sum, a connection grows its ring again for each deep pipeline. We have not timed that.

**Test.** `test_burst_memory.py`. With the old program, 500 connections add 435 MiB to the gateway and 135 MiB to the node.
