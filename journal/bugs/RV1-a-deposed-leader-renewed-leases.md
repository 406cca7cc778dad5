# A deposed controller renewed the owners' leases for ever

Area: control. Kind: bug. State: fixed.

**Found by** a model that reviewed 0.4.0 against what etcd really guarantees. **Fixed.**

**How it showed.** A rack with two write nodes, the leading controller and etcd's leader was cut off, and that etcd's syncs hung. The owners' leases stayed full
while a salvage on the other side counted down. Afterwards the old owners gave 40 stale reads, and acknowledged 40 writes that the salvaged cluster lacked.

**Cause.** The controller took a keepalive's answer for proof of its term. An etcd member that believes it leads answers keepalives from memory, with no quorum.
The simulated etcd was one store that answered everything or nothing, so no seed could show this.

**Fix.** The term counts only from the start of a linearizable read that found the controller's own claim. The controller already made that read four times a second.
A new term counts from before its claim was sent; it had counted from when the answer was handled, which a pause could put off.
This also ends the term of a leader whose reads all fail while its keepalives pass, which had stopped failovers.

**The same belief elsewhere.** Every other call is a linearizable read or a transaction, but for two. The members' status only feeds status. The list of members only sizes a quorum of linearizable reads.
We did find two places that trusted a revision, which an emptied or restored etcd issues again:

- The fence on each write compared the election key's revision. The first claim in any empty etcd gets the same one, so a former leader's write passed. The fence now compares the claim, which holds a random term.
- After a rollback to a snapshot from within the same term, one successful write hid the loss of all earlier ones from the audit, which checks only the last. A revision that does not rise now makes the leader read everything again.
  Enough writes by other controllers in between could still hide it. The nodes fence epochs themselves, so that costs a stale record and no answer.

**Cost.** Each transaction is about 60 bytes longer. No format changes.

**Tests.** `Lease.ALeaderWhoseEtcdAnswersOnlyKeepalivesRenewsNothing`, for which the simulated etcd learned to strand a client; `ReissuedRevisions.*`; and `RealEtcd.ComparesAValueInPlaceOfARevision`.
