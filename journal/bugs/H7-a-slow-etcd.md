# H7. An etcd that took 1.2 s stopped the control plane

Area: control. Kind: bug. State: fixed.

**Found by** a model testing outages of the log and the control plane.

**How it showed.** A proxy delayed each of etcd's answers by 1.2 s, and a write node died. After 45 s no controller led, and the advice was to start etcd.

**Cause.** Every request was given up after 1 s, and its connection closed, so nothing could learn that etcd was only slow. The lease of 2 s would also have ended during the claim.

**Fix.** The caller still hears of a timeout after 1 s, but up to eight such requests go on. A good answer, late or not, sets the next timeout for its kind of request. The lease and the leader's patience grow with the time of the latest read,
and a lease is renewed while its claim is on its way.

**Test.** `EtcdAnswers.ThatComeLateTeachItToWait`. The election's part is shown only by the case on real processes.

**Cost.** None while etcd answers within a third of a second.

**Not chosen.** Doubling the timeout after each failure would make a dead etcd cost up to 8 s after its return. One delay for all requests fails when only writes are slow, since the quick reads keep resetting it.
