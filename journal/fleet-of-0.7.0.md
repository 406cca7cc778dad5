# Release 0.7.0 on real machines

Area: speed. Kind: figures. State: current.

## The question for trial 1

On [117 machines](fleet-of-0.6.0.md) an owner spent a third of a core whatever its load, and backups and merge nodes took
six and thirteen times what their unit costs give. Nobody has a profile of that. One machine can count packets and
wake-ups, but each costs a tenth as much there. So: where does that time go on such machines, and how much of it goes with
the packets, and how much with the wake-ups?

## The question for trial 2

The rig shows far fewer packets. Do they give less CPU and a shorter tail, with 0.6.0 and the new code taking turns on the
same machines? Does the long beat switch on by itself there, and what do rests add to it?

## The question for run 5

Trial 2 had a quarter of the width, and four times too many gateways for its load. What do a write's CPU and a pipeline's
tail come to at the full size, with 48 owners and 2 billion keys? And does one standby for each owner bear run 4's faults there?
