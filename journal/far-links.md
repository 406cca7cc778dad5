# Beats for a cluster whose links are long

Area: speed. Kind: decision. State: current.

## The question

[The first trial](wide-clusters.md) changed one beat at a time, and none governed the packets. By the code, five things
each send on their own schedule: gateways, flushes, replies, lookups and the backups' feed. Which links carry the packets
at the fleet's shape, where does a lone write wait, and what does slowing all five together gain and cost?

One machine can count the packets. But there they cost a tenth as much, and this one's kernel can't delay them. So the
trial has 35 machines, with each owner's load and links as in the fleet, but 12 owners and not 30.

## The second question

The first trial had a fault: once both members had raced, they went on racing under every later rule. So does the built
rule gain as much against the true default, with TLS, and at a light load too? And do racing, rests or a slower feed of the
backups add to it?
