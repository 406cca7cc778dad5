# H1. Abandoned epoch proposals piled up until the cluster collapsed

Area: log. Kind: bug. State: fixed.

**Found by** a model testing for outages in the log.

**How it showed.** While 1,024 shards waited for a late node, another restarted 60 times. Once all were back nothing served, and memory passed 6 GiB. At 16,384 shards, one plain restart usually ended likewise.

**Cause.** Parties kept every proposal until one became active, each new one sealed them all, and every answer listed them all. That load made nodes seem down, and each such node replaced thousands of proposals at once.

**Fix.** Three parts.

- An owner drops the proposals that are [proven abandoned](../details/log.md#epochs), and its seals tell the parties to forget them.
- An owner has at most 512 changes under way (`Window`).
- While a shard can only wait for a member that is down, restarts of another back off like any other repeated fault.

**Tests.** One for each part: `Fencing.ProposalsDoNotPileUpWhileAShardWaits`, `ManyShards.FailOverInWavesOfBoundedSize` and `Fencing.RestartsBackOffWhileAShardWaitsForAMemberThatIsDown`.

**What failed.** The first part alone. On a machine with twice as many busy threads as cores, memory stayed at 1.3 GiB, but the controller still made 83,000 proposals and a third of the shards were down 20 s later.
A cluster of 16,384 shards did not even finish its creation there.
A flat 10 s between such proposals made status late in naming what a shard waits for, which three tests of the salvage caught.

**Cost.** A node with more than 512 shards fails over in waves; not measured.

**On real processes,** with all three parts but that flat delay, 1,024 shards recovered from the 60 restarts. A cluster of 16,384 was created and reached its sixth restart, where the run's own limit of five minutes ended it.
