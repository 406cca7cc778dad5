# Release 0.6.0 on real machines

Area: speed. Kind: figures. State: current.

## The questions

Release 0.5.0 collapsed three times in eight minutes on 27 noisy machines, at 800,000 writes a second, with no node
failing. On one machine the new [judge](relief.md) and [standbys](standbys.md) end that. But one machine has one disk,
one kernel and links that cost nothing. So:

1. Does the same run now hold for ten minutes with no error, and through the kill of an owner?
2. Where does a write's time go on such machines, and how far is that from what their links and disks allow?
