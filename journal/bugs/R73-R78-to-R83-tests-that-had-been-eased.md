# R73, R78 to R81, R83. Tests that had been eased after a failure

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records. None of the stricter tests found a bug in the product.

| Entry | What had been given up | Now |
|---|---|---|
| R73 | `test_slow_links.py` crashed the owner as soon as it had logged a large record, since a second of a full link once got it failed over. It checked only the value's length | That cause was [R28](R28-a-large-write-over-a-thin-link.md). The link is full for at least that second again, and every byte is compared |
| R78 | Among 4,000 nodes, no leader died while a step of the map was on its way | `Scale.FourThousandNodes...` has done so again since 9079feb, and asserts that some nodes lack the step |
| R79 | Under faults, a rolling upgrade was held only to right answers. `test_rolling.py` waited for status to show the releases | `Rolling.AFaultInTheMiddle...` kills or cuts off each node in turn, among old and new ones. No shard may pause for over 1 s, and the only new error allowed is `-UNCERTAIN`. It passed 39 seeds. Each real process must give its own release with no wait |
| R80 | A restarted backup could fetch a file that it had, unseen, if a merge replaced it first | inotify reports every file that arrives on a restarted holder, and none may be one that it had. The test's name now says "nothing twice" |
| R81 | A new cluster that was not healthy under chaos got a second wait with all chaos off | Every shard must serve under full chaos. Only the dropping of messages is then switched off |
| R81 | A client that retries at once did not have to get through | `AClientThatRetriesAtOnceLosesOnlyOneTry` is back, in terms of `-ASK`. One that never lets up must see its connection close, and succeed on a new one |
| R83 | The ceiling of 32,768 connections had no test | `Web.ClientsHaveACeiling...` opens that many |
| R83 | The codec was tried on few cuts | Every cut is tried. Only those between fields may decode, and must give exactly the fields before them. A small file that is cut anywhere must be corrupt |

**Where the old test was wrong.**

- R81. With no second wait, 2 of 800 seeds failed. Chaos dropped messages for the whole minute, so the controller kept naming nodes as slow or unreachable, and rightly did not say `Healthy`.
- R79. "No error but `-MOVED`" can't hold through a crash, as a request in flight gets no reply. The wait for status stays, as status may be a second old.
- R80. A backup must fetch the files that were made while it was away.
- R83. Protobuf has no mark for the end of a message.

**Cost.** About 10 s of the simulator.
