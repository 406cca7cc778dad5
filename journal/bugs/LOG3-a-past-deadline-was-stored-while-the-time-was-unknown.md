# LOG3: While its owner's time was unknown, a past deadline did not delete its key

Area: time. Kind: bug. State: fixed.

**Found by** a tester (a model).

## How it showed

For a second after its owner's wall clock jumped, `MULTI`, `EXPIREAT` of an hour ago, `GET` and `PERSIST` gave
`1, "old", 1`, and the key lived for good. A key that `EXPIREAT` had deleted forgot its version at once, so an older
`IFNEWER` brought it back.

## Cause

Only relative expiries waited for the time. The others ran at time zero, by which every deadline lies ahead. So a value
was stored in place of a deletion, and its version counted from the old deadline. Unknown had passed for zero.

The check found a second way. With the time known but torn, as after a long stop, a deadline between the two bounds was
stored too, and the transaction's next command saw a value that a `GET` would have been refused.

## Fix

`WriteDeadlines::NamesDeadlineInDoubt` holds the rule, beside the one for rows that are in doubt. A write is refused, or
waits for the witnesses of a stall, if a deadline has surely passed though the time is unknown, or if a later command of
its transaction could see a key whose deadline is in doubt. A gateway waits the refusal out.

The first try refused every deadline that was in doubt. An older test objected, rightly: with clocks a year behind, all
deadlines are in doubt, and storing one is harmless if nothing looks at it.

## Cost

For up to a second after a jump of its clock, an owner holds back writes with past deadlines.

## Tests

`PastDeadline.*` tries each command under each of five doubts, and `LaterDeadline.*` holds the other side.
