# Peer links: who dials, and what counts as silence

Area: log. Kind: decision. State: current.

**Problem.** A failover must begin within a few hundred milliseconds of silence, a busy or briefly paused node must not
cause one, and an idle node may use 1% of a core.

**Chosen, by reasoning only.**
- Silence is counted in ticks of the loop, not read from a clock. A paused process does not tick, so it needs no rule for
  its own pause.
- Any input obliges an answer within a beat. With plain ping and pong, the sender of a long frame would hear nothing, as
  its ping waits behind the frame.
- When two dials cross, both links stay. Closing one would lose or reorder what was already on it.
- For a one-way partition, the deaf end says that it is deaf, and later that it hears again. Sending the length of its
  silence was turned down: a process that woke from a pause would read it and suspect a healthy peer.

**A wrong guess.** "The newest link wins" seemed enough for restarts. A test that moved a node to a new address while the
old process still ran sent its message to the old one, which had dialled back. Now the process at the listed address wins.

**Measured** with a throwaway program: one thread for each process, loopback, a shared 32-core virtual machine that was
also compiling, one run of 2 to 4 s each.

| Load | Plain | TLS |
|---|---|---|
| 100-byte calls, 256 in flight | 1,760,000/s | 1,570,000/s |
| 100-byte calls, one in flight | 16,800/s | 13,400/s |
| 256 KiB calls, 16 in flight | 2.6 GB/s | 1.5 GB/s |
| Idle, watching 10 peers | 0.3% of a core | |
| Idle, watching 40 peers | 1.5% of a core | |

So the idle goal holds up to about 25 watched peers. A slower beat would raise that, but would leave less room for a
stall before a wrong suspicion; it was not tried.
