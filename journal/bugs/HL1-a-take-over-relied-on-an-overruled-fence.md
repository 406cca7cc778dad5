# HL1: A take-over relied on a fence that its source had overruled

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes, in the fix of [UO5](UO1-UO5-UO7-switches-that-followed-an-earlier-one.md). **Fixed.**

## How it showed

A take-over was interrupted, the source was opened again with `--take-over`, and the standby was kept. After a `demote` it took over, and a plain `promote` then opened the source too. Each site took 200 of 200 writes.

The simulator showed three more of the kind:

- After the same start, `--take-over --now` never stopped the source, though the follower ended without an error.
- After a planned switch the source was forced open, took writes and was demoted. A second `promote` at the standby succeeded, and lacked those writes.
- The same, if the first `promote` had opened only some shards.

## Cause

A standby had one name for the fences of all its take-overs. Once the source had overruled that name, writing it again bound nobody. The follower noticed that only while the source was open.

And a shard remembered that it had opened on the proof of a demotion, but not of which.

## Fix

Each `promote --take-over` leaves a fence with a name of its own. The plain name is written only once the standby is open, so it can't have been overruled before. If the source overrules a take-over that still waits, that is refused, demoted or not. A demoted source gets the fence even before version 4, so that it has it after its upgrade.

A shard that a switch opens takes its source's term. The switch is finished only on a proof of the same term. A plain `promote` that finds every shard open is refused, and names the time of the switch.

## Other ways, and wrong guesses

The first idea was to leave the fence of a planned switch in this one case. That does nothing for `--now`, or for a source that is open.

A repeated `promote` could succeed for some minutes after the switch, or until one has printed its result. Both are guesses. The command can't read the place, and no follower is left to read it.

## Cost

One more empty object for each take-over. A repeated take-over from a dead source waits its ten seconds again. A script that repeats a plain `promote` after its success now gets an error.

## Tests

`Promotion.AStandbyWhoseOwnFence*`, `Promotion.ATakeOverThatIsOverruled*`, `Promotion.ARepeatedSwitch*`, `HalfASwitch.*`.

**Seen to fail** at a999a71e in a build in which all take-overs share a fence (`AStandbyWhoseOwnFence*`).
