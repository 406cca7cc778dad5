# D13. A fault of seconds erased the second zone's only copy of the deep files

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools, while it tried to break the fix of [D12](D12-a-blameless-owner-gave-up-a-zone.md). Release 0.2.0 has it too.

**How it showed.** The second of two zones had one holder. Its link to the merger broke for 8 s, or another program filled its disk for as long. The running backup then deleted its files,
and had to copy them all again. When the first zone was lost meanwhile, 731 of 800 keys went that had been in two zones long before the fault.

**Cause.** The controller takes such a holder out of the placement, so that hand-offs go on inside one zone. The steward released former holders once the sound ones spanned as many zones as the listed ones, and both spanned one.

**Fix.** While a shard's holders are all in one zone, a former holder in another stays among the manifest's sources, and so keeps its tree. When it returns to the placement it copies only what is new.
The map says of each node whether it may be asked to (`NodeInfo::keeps_last_copies`). It may not while it is being removed, or once its disk has been full for a minute.

| Not chosen | Why |
|---|---|
| Keeping the holder listed | Every install would wait for it, so one broken link would stop writes. |
| Never releasing a full holder | A disk that its own files have filled would stay full for good, and the log would lose its second zone with it. |
| A flag that is true for nodes that must give up their files | A controller of 0.2.0 never sets it, so a `remove` in the middle of an upgrade would not end. |

**Tests.** `LastCopyInASecondZone.*`, in the simulator. The tester's case of the broken link passes on real processes.

**Cost.** One field of the map. A lone holder of a second zone whose disk is really full starts to make room a minute later, and new data lies in one zone for that minute.

**What was left,** and is fixed in 0.4.0. A disk that stayed full for over a minute still gave up its files. [The minute is gone](../last-copies.md): a full holder now stays listed and holds the hand-offs, and only
`tercet remove` takes its copy. What a holder keeps while it is cut off is still as old as the fault.
