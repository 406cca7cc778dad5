# TA6: A slow etcd deposed the only leader that it could have

Area: control. Kind: bug. State: fixed.

**Found by** a tester (a model) who tried to break a fix, on real processes. No release had it in this form.

**How it showed.** Each write to etcd took 4.6 s. The leader made way after 4 s, and no successor could hold the lead. Release 0.6.0 failed over in 15 s.

**Cause.** The fix of [OUT6](OUT6-a-leader-that-could-not-write-kept-the-lead.md) took a slow write for one that would never be stored.

**Fix.** A stalled leader first sends a small write, and makes way only if etcd judges that promptly. Our first probe was a deletion. The tester's proxy delayed only puts, and a full etcd also takes deletions, so the probe is now a put whose condition fails.

**Test.** `Leadership.LeaderStaysWhileEtcdIsSlowToWriteForAll`.
