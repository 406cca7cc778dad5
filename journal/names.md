# The rename to the field's words

Area: tools. Kind: decision. State: current.

Older pages of this journal use private names that the code no longer has. This page translates them.

Thirty-six type names were defined more than once, "mark" meant six things, and words such as `Keepsake` told a reader
nothing. [patches/rename.py](patches/rename.py) made the change in one commit, and a branch from before it can run the
script too.

| Folder | Was → is |
|---|---|
| `log/` | `SyncedMark` → `SyncWatermark`, `MarkBook` → `WatermarkStore`, `MarkCourier` → `WatermarkGossip`, `Testimony` → `WatermarkCheck`, `Bystanders` → `CommitProbe`, `Lookout` → `SuccessorProbe`, `Track` → `LogProgress`, `Audience` → `ReplicaSet`, `Echoes` → `ReadIndex`, `Standing` → `EpochStatus` |
| `cluster/` | `SalvageMarks` → `EpochFloors`, `Reached` → `CommitPoint`, `Enactment` → `EpochAnnouncement`, `Ailment` → `HealthFault` |
| `control/` | `Leader` → `ControlLeader`, `Keepsake` → `ControllerState`, `Lessor` → `LeaseGranter`, `Legacy` → `InheritedEpochs`, `Canvass` → `ReachabilityPoll`, `Muster` → `LivenessPoll`, `Outlook` → `StatusInput`, `Fleet` → `ClusterModel` |
| `gateway/` | `Order` → `PendingRequest`, `Orders` → `RequestQueue`, `Trail` → `ConnectionTracker`, `Fences` → `SenderQuarantine`, `Gate` → `QuarantineCheck`, `Lookout` → `SocketInspector`, `Account` → `LinkPool`, `Errand` → `LocalTask` |
| `resp/` | `Chart` → `SlotTable`, `Door` → `AdmissionQueue`, `Guest` → `RemoteSession`, `Roster` → `ClientRegistry` |
| `archive/` | `Place` → `Repository`, `Moment` → `ArchivedState`, `Follower` → `LogTailer`, `Cargo` → `LoadBatch`, `Standing` → `ChainTip`, `Fence` → `PromotionFence` |
| `deep/` | `Shadows` → `GarbageEstimator`, `Remnants` → `OrphanFiles`, `Intake` → `HandOffThrottle`, `TimeMark` → `ClockSample`, `TreeMark` → `TreeVersion` |
| `SealReply` | `fresh` → `same_process`, `vouches` → `same_disk`, `finished` → `clean_shutdown` |

The clock moved from `cluster/` to the new part `time/`, the sender's quarantine to `gateway/quarantine/`, and
`log/recovery/` to `log/epoch/`.

## Choices

- **A type alone is not enough.** `const StatusInput& outlook` is as much a riddle as before. So where a word has one
  meaning under a folder, the script also replaces it in variables, functions and comments there. Words with several
  meanings, such as order, place and fence, change only as types.
- **String literals stay,** so no stored path, counter or JSON key changed. Of the golden files only `schema.txt` did.
- **`Moment` became `ArchivedState`.** The planned `RestorePoint` already names an era and a second.
- **`log/protocol/` stays apart from `log/epoch/`.** Replication needs its messages and the rule of succession, and
  the epoch's candidate needs replication. One folder for both would include `replication/` in a circle.
- **`ConnectionTracker` and `QuarantineCheck` stay outside `gateway/quarantine/`,** for the same reason: they follow a
  connection's requests.

## What went wrong

A first version renamed a type wherever a `struct` of that name was declared, and so gave the archive's `Standing` the
log's new name. Renaming variables can also shadow silently. Only two files had both the old and the new name of a
variable, and the script lists them as exceptions.
