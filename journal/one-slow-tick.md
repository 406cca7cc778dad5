# One slow tick for what nobody waits for

Area: speed. Kind: decision. State: current.

Chores, late frames, their acknowledgements and the watermarks share a tick of 100 ms on the wall clock.
