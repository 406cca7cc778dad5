# R72. The model of the epoch change left out the hard cases of two members

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**Cause.** `models/epoch.pml` had found a fork when owners began to activate epochs themselves, and had been narrowed to epochs of three members. The fork was real: it is [O13](O13-two-members-waived-in-turn.md)'s.

**Fix.** The narrowing is gone. An epoch of two members may now be guessed from, and etcd may forget its successor. The model has the leader's assurance, and a disk that loses its last record unnoticed.
`NO_NOTICE_OF_DAMAGE` went, since safety no longer rests on that. The search of two members and an empty disk showed a fork in the first version of O13's fix.

Later the model gained a witness on a third machine, which may lose its disk, and a member that stops in order. The whole search is too large for one process, so `models/check` runs it in the parts that the model names.
All 21 parts ended with no error, in under half an hour at six at a time on a busy machine. Each of the 17 flags that take a rule out gives a counterexample.

| Millions of states, if the first epoch has | Two members | Two and a witness | Three members |
|---|---|---|---|
| A restart | 43 | 69 | 168 |
| An empty disk | 40 | 64 | 137 |
| An old image | 30 | 44 | 128 |
| An empty disk and a lost record | 20 | 33 | 107 |
| Two old images | 7 | 11 | 25 |
| An orderly stop and an empty disk | 25 | 35 | 78 |
| etcd forgets | 11 | 21 | 46 |

**What the model still leaves out.** Zones, a witness of any epoch but the first, and the proofs that a proposal is abandoned other than that its members lack the open record. `rollback.pml` has the later witnesses and the owner's proof. The other four models did not change, and were not run again.
