# Using the cores of a machine

Area: speed. Kind: decision. State: current.

## The problem

On 27 machines, a write node's one loop was full at about 100,000 writes a second, while three of its four cores idled.

## Moving work off the loop

This is a profile of one write node's loop, through a gateway, with 256 shards and 65,000 writes a second on the node.

| Work | Share of the loop | Could it move? |
|---|---|---|
| Sends, with the receiver's half that loopback does at once | 10.0% | Yes, to a thread for sending |
| LZ4 | 6.8% | Yes, but a record would wait for a worker before its sync and its sends |
| Checksums | 2.0% | With LZ4 |
| Receives | 4.0% | Only with the parsing |
| `memmove` | 7.4% | In part |
| The rest: no other function has 2.5% | 70% | No. It reads or changes the shards' state |

The first three are 19%, so moving them would let a loop carry 1.23 times as much, and all five 1.43 times. That is before
the price: each record would cross threads twice, and a wake-up costs about 26 µs on these guests. It also adds a serial hop
to each write, which is dearest on machines whose cores are stolen in slices. **It was not built,** not even as a patch: the
record and stream code was being rewritten, and a loop's highest rate can't be measured on a machine at a load of 150.

## Several nodes

Nodes share nothing, so each further one is a further loop, with its own log. One pair of clusters took 130,000 writes a
second side by side:

| | Two write nodes | Six |
|---|---|---|
| CPU of each write node, in cores | 0.43 | 0.24 |
| µs a write on the write nodes | 6.7 | 11.2 |
| µs a write, all roles | 13.5 | 18.3 |

Three nodes for one cut each node's work to 56%, which is more than the first answer could at best, and cost 35% more CPU in
all. These loops were far from full, so much of that is beats that carry little. The six had also hardly begun to hand over,
which flatters them. Full loops were not tried. So it is an answer for a loop that is full, and not a default.

## How it is set

| Option | Outcome |
|---|---|
| A node for each few cores, by default | No. It guesses who shares the machine, and costs CPU under a light load. |
| One process that starts the others | Only reasoned. It would be a second supervisor, and one restart would take all of them. |
| **`machine_nodes` in the file of settings** | Chosen. A generator gives systemd one ordinary unit for each, and each node reads the same line to take its share of `memory`. |

Nodes of one kernel already count as one machine. The shares are even, though a merge node needs less: what it leaves goes to
the page cache, through which it reads. `deploy/` has had a count of nodes for each host, and now divides the memory too.

## How many

Status adds up how busy the write nodes' loops are, and asks for the fewest nodes that stay under 70% with one zone or machine
lost. The table above shows that work does not in fact add up: it shrinks on fewer nodes. So from too many nodes the advice
comes down in several steps, and never goes too far in one. The 70% is a judgement. Status can't know the peak that is yet to
come, so it says nothing under a light load, and tells the operator to shrink only by the figure at a peak.
