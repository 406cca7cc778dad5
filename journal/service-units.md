# The port is the unit's instance

Area: tools. Kind: decision. State: current.

A big machine runs several nodes, and 1,000 machines should not need 4,000 settings files.

| Option | Outcome |
|---|---|
| One `tercet-node@NAME` unit, with `/etc/tercet/NAME.toml` | Only reasoned. Every file would repeat the controllers, secrets and certificates. |
| A unit for each role, with the port as its instance | Chosen. Role and port give the name and the data folder, so one file serves the machine, its admin commands included. |

The price is that the units listen on `0.0.0.0`, and a controller that does so can't say where it is. Followers then had no
leader to name, so controllers gained `--advertise`. Settings also hold for every node of the machine, unless a drop-in
changes a unit's command.

The package restarts nothing on an upgrade: it would restart all of a machine's nodes at once, and those of other machines
if they upgrade together.

## How it was checked

The commands of the runbook and of the security page were cut from those pages and run on three machines made of mount,
network and host-name namespaces, with the real package. No systemd ran there: a stand-in for `systemctl` ran each unit's
`ExecStart` as its user. So the units' sandbox, restarts and ordering have passed only `systemd-analyze verify`.

## What trying it found

- A secret file with a trailing space was another secret. White space and a byte-order mark are now dropped.
- `tercet status | head` aborted, as the formatter throws on a closed pipe.
- With 4,000 nodes and host names of a real length, the first page wrapped every name and was 1,899 px tall. One line for
  each name and five nodes a role made it 1,520 px.
- Just after a backup was added, 10 of 16 shards showed as down to one copy, and every holder as catching up with nothing
  to copy. The likely cause is that holders have not yet reported in the new epoch. The page lists only copies with bytes
  left, and the alert on single copies waits five minutes. [contracts-review.md](contracts-review.md) has the fix.
- A node started under a running node's name sometimes hung with no useful message. The peer layer turned it away before
  the controller had read its first report, and said why only in the controller's log. Giving the loser eight tries to be
  heard did not help: it still hung in 3 of 13 starts. Now the refusal itself carries the cause.
- One rolling restart gave `-CLUSTERDOWN`, on a heavily loaded machine, and 50 more did not. Its text was not kept. Reading
  the code showed one way: a restarted node refused clients until it had a map. They now wait for it. That this was the
  cause is a guess.
- Of 53 later rolling restarts, one lost 245 requests to a leaving write node, in a write pause of 427 ms. I guessed that a
  stall had used up the half second for which the node redirects, and counted that time in ticks. With the node paused for
  0.6 s, requests were lost with and without the change, so it was dropped. The bench itself gives up on a node that owns
  nothing and has been silent for 250 ms, which fits the loss.
