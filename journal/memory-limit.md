# A limit on memory below the defaults

Area: storage. Kind: decision. State: current.

The default budgets come to over 600 MiB. In a control group that allowed 256 MiB, a write node took 447 MiB and said nothing, so the kernel would have killed it at every surge.

| Option | Outcome |
|---|---|
| Warn | Only reasoned. The node would still be killed. |
| Refuse to start | Only reasoned. A lightly loaded node of an earlier release would not survive its upgrade. |
| Lower the defaults to fit | Chosen. The same load took 104 MiB. |

The budgets get half of what the limit leaves after the fixed 96 MiB. The half is a judgement and was not tuned: requests, backlogs and the page cache count toward the limit too.
A budget that the operator set is never changed. A gateway's `--memory` defaults to at most half of the limit.

**Tests.** `MemoryFit.*`, `ControlGroups.*` and `tests/ops/test_memory_limit.py`. All use a mock of the control group's files, so none has met the kernel's killer.

**What remains.** The limits on requests and backlogs did not shrink at first, which was [a bug](bugs/memory-limit-huge-requests-passed-a-small-container.md). A limit that changes is seen at the next start.
