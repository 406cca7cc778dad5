# Checking histories: a graph across keys, a search within each

Area: testing. Kind: decision. State: current.

## The problem

The promises span keys (atomic `MSET`, scans across shards) and include writes whose outcome is unknown. Histories from
the load generator run to millions of operations, and each simulated seed needs a verdict in milliseconds.

## Options

The first two were only reasoned about.

1. **One search over the whole store.** Exact, but a scan across shards ties all keys together, and the search is
   exponential in the number of operations under way at once, which is in the thousands under load.
2. **Only a search for each key.** It can't see half of an `MSET`, or a scan that shows a later write without an earlier one.
3. **Both a precedence graph and a search for each key.** Chosen. Unique values say which write each read saw. From that
   and the times, the graph derives what must precede what, and looks for a cycle or a path back in time. It is nearly
   linear and spans keys, and a contradiction in it is a short proof. It does not understand conditions, counters or
   which of several deletes a read saw, so each key is then searched exactly, within the times that the graph has narrowed.

A read after `READONLY LOCAL` needed no checker of its own: it is a read whose start is moved back by up to 2 s.

## Scans across slots

At first a backup's scan across slots was checked one slot at a time, though the manual promised a snapshot. Making it one step
showed a second gap: `PREFIX {m1}` is recorded as the range from `{m1}` to `{m1~`, whose bounds share no whole tag. So the most common
scan of a meter had counted as a scan across slots, and its order on the connection was never checked. Both are now checked, as is
the order of a wide scan against its whole connection. The system passed all three unchanged.

## Uncertain writes

Once a key on which the search gave up counted as a failure, about one seed in 100 failed so. Versions had made it common: a write that keeps the
version may carry that of any uncertain write before it, which shows only much later. The search remembered which uncertain writes it had spent, so
on its way back it met each dead end once for every subset of them, and a seed can have a few dozen on one key.

Now each may at first be spent any number of times, and a position is only the certain operations taken and the key's state. No order then means no
order at all, and an order that spends none twice is real. Otherwise just those that were spent twice are counted from then on, and the search starts again.
Uncertain increments are counted from the start, since repeating them would give values without end.

Pruning a set of spent writes when a subset had failed was considered. It does nothing for the many sets of equal size.

## Evidence

- On 20,000 random histories of 8 operations on one key, more than 2,000 of them wrong, the verdict equals that of trying
  every order (`RandomHistory.OnOneKeyTheVerdictIsThatOfTryingEveryOrder`).
- 300 right histories of 1,000 operations of all kinds, with 1 in 30 uncertain, pass with no search given up.
- The test that makes 500,000 operations, about 1,000 of them under way at once, and checks them twice takes 3.2 s on one core.

## The cost

Across keys the checker is sound but not complete: an absent key that any of several deletes could explain adds no edge.
