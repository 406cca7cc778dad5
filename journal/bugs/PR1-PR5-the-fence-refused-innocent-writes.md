# PR1 to PR5. The sender's fence refused innocent writes, and let one pass a refusal

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model acting as tester, on a healthy cluster of 0.5.0. **Fixed,** by [fencing keys](../fence-by-key.md).

| Id | How it showed | Cause | Test |
|---|---|---|---|
| PR1 | A cancelled `GET` refused most of a program's writes for ten seconds | Any unread reply fenced all the slots of the last seconds | `GatewayRepeats.ACallThatOnlyRead*` |
| PR2 | After one cancelled request, a service never wrote again | A refused write counted as written, and each refusal cancelled other calls | `GatewayLosesAConnection.RefusedWrites*` and `.Cancellations*` |
| PR3 | Stopping one worker refused the others | The same slots, and a sender that spans processes | `test_innocence.py` |
| PR4 | A watch that was left unused refused other transactions of its tag | Every end of a watch fenced its slot | `GatewayLosesAConnection.AnOrderlyClose*` |
| PR5 | `SET IFNEWER` succeeded behind a fenced write of its pipeline and slot | A fence's refusal raised no bar | `GatewayRepeats.NoWriteOfItsSlot*` |

**What is left (FN1).** Where the gateway can't tell where a call began, a fence also covers keys of earlier calls. No rule can be exact: a client that sends the last piece of a pipeline and then reads looks like one that reads and then begins a call.
`test_a_pipeline_of_large_pieces*` is the expected failure.
