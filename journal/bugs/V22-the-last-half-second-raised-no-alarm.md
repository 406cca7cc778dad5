# V22. A returning member's last half second was set aside with no alarm

Area: log. Kind: bug. State: fixed.

**Found by** a model acting as tester, who compared the promises of two releases.

**How it showed.** A shard went on without its owner, and lost an acknowledged write. The owner returned, set the record aside, and logged a warning. No alert fired.

**Cause.** The alarm went by the commit position that the member had stored, which is up to half a second old. The writes that such a shard can lose are from just that time. We had chosen that to avoid false alarms.

**Fix.** The burden is turned round. Any record of writes past the point where the shard went on raises the alarm, unless the node can prove that it was never acknowledged. Only an owner that has not restarted can.
The note says whether the loss is certain. A node that has missed more salvages than a checkpoint lists raises it too, and a note that can't be saved is tried again.

**Tests.** `AbsentMemberByDefault.RaisesTheAlarmOverACommitOfItsLastInstantThatAPlainSalvageLeftOut`, `AbsentMember.RaisesNoAlarmOverAWriteThatItKnowsItNeverAcknowledged`, and `NO_ALARM_IN_DOUBT` in `models/absent.pml`.

**Cost.** After a power cut under load and a plain salvage, a late owner usually raises the alarm though nothing was lost. The operator removes the note.
