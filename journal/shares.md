# Shares that follow capacity

Area: control. Kind: decision. State: current.

## The problem

A full merge or backup disk kept its shards for ever, and an added node took shards from the healthy one. Three things combined: the
leveller left out nodes that could take nothing, and so never took from them; a holder moved only when its shard had settled, which
a full disk prevents; and only merge nodes had a weight at all.

## One number for each duty

`Fleet::Capacity` gives each node a number from 0 to 1 for each duty. Levelling, the choice for a vacancy and the test for skew all
divide by it. How it is measured and damped is the assessor's business, so placement adds no delay of its own.

A share of 0 needed a choice between repair and balance.

| Duty | Through | Why |
|---|---|---|
| Owner, vote | Repair | Clients wait for these, the standby has the log, and a slow node's shards may never look settled |
| A stalled merger | Repair | Its shards take no hand-off |
| A full or slow holder | Balance, without waiting for the shard to settle | Repair goes by shard number, and a node's shards are a range. With two full nodes, a newcomer would fill up from the first and leave the second stuck. Balance takes from the one that is pressed hardest |

## Disks of different sizes

| Option | |
|---|---|
| Shares in proportion to room, always | A disk four times as large gets four times the merging, on an empty cluster. And nodes that share a file system would trade shards on noise |
| Equal shares, cut off at a common fill | Above that fill every share is fixed by room, and a slow node could not be relieved |
| Room counts up to eight even shares of the data, times speed | Chosen. It needs no iteration, and is even while disks are empty |

The size of the data swings by half as garbage comes and goes. So it follows a rise of a tenth, and only a fall of a third.

## Two full backups

This one was found on paper. A former holder deletes its files only when every present holder is whole. With both backups full, a
newcomer replaces one of them in each shard, the other never becomes whole, and neither disk is ever freed. Dropping full backups
outright would cure that, but a disk that is full for three seconds would then cost a whole replica. So a full backup is dropped only from
a shard that has just been given a new holder.
