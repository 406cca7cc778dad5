# S10. A legal page of millions of deep keys was asked for again and again

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. One tag had 2.45 million tiny deep keys, versioned in nanoseconds, and its `PREFIX` was just
within 64 MiB. With timeouts of 10 s, the holders grew until the test killed them at 5 GiB in all. With no cap it ended
in `-OVERLOADED`.

**Cause.** The owner asked a holder for the whole page in one message. That took so long that hedges started it again every 200 ms, and
each copy ran to its end. With long versions the answer may also have passed the largest frame; that part was never proved.

**Fix.** The owner asks in [steps](S4-one-big-scan-gets-a-node-failed-over.md) of 1 MiB, in which a row counts 128 bytes more than its key and value. Neither
cause can arise then, so it was not worth finding which came first. A holder of 0.2.0 is asked for at most 16,384 rows at a time.

**Test.** `Steps.ALongAnswerIsReadInSmallPiecesAndKeptInFew`. In the first case the page is now served; the owner peaks at 147 MiB, and the holder at 73.

**Cost.** A round trip to the holder for each step. Not measured.
