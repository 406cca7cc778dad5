# R72. The model of the epoch change left out the hard cases of two members

**Found by** a model reading the project's records.

**Cause.** `models/epoch.pml` had found a fork when owners began to activate epochs themselves, and had been narrowed to epochs of three members. The fork was real: it is [O13](O13-two-members-waived-in-turn.md)'s.

**Fix.** The narrowing is gone. An epoch of two members may now be guessed from, and etcd may forget its successor. The model has the leader's assurance, and a disk that loses its last record unnoticed.
`NO_NOTICE_OF_DAMAGE` went, since safety no longer rests on that. Each of the 13 flags that take a rule out gives a counterexample.

The search was run in parts, with `-DFIRST` and `-DFAULTS`, each for at most five minutes:

| The first epoch has | Fault | States | Errors |
|---|---|---|---|
| Two members | A restart | 40 million | 0 |
| Two members | An empty disk | 36 million | 0, after it had shown a fork in the first version of the fix |
| Two members | An old image | 26 million | 0 |
| Two members | An empty disk and a lost record | 18 million | 0 |
| Two members | etcd forgets | 10 million | 0 |
| Three members | An empty disk and a lost record | 94 million | 0 |
| Three members | etcd forgets | 40 million | 0 |

**What is left.** The last two rows were run before that fork's fix, which only narrows when an owner activates alone. With three members, the search of an empty disk did not end in time, and those of a restart
and an old image were not run. `make models` was not run whole. The model has neither orderly stops nor abandoned proposals, and no witness.
