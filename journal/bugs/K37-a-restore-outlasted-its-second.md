# K37: A restore can't go on once its second has expired

Area: archive. Kind: bug. State: open.

**Found by** a model that compared the manual's pages. **It has no fix.**

## How it shows

A restore with `--at TIME` is stopped for longer than `--keep-for`, while the source goes on archiving. The next command fails, and names the nearest second that can be read. The cluster stays closed, and any other state can be restored into it. `--at latest` chooses anew by itself.

## The proof

No system has both of these:

1. A restore that has begun can be finished after any pause.
2. What the source has overwritten or deleted leaves the place within a bounded time, unless an operator has taken a snapshot of it.

In run A a restore begins, and is stopped before it has copied some value. The source overwrites that value, and the new cluster is thrown away. By 2, the place drops the value at some time T. Run B is the same, but the command is run again after T. Until then the place and the source see the same in both, so the value is gone from everywhere.

## Ways that lost

| Way | What it drops |
|---|---|
| The restore pins its second in the place | 2. Each abandoned trial would keep purged data and its room for good. A restore would also need the right to write there. |
| The pin lapses unless it is renewed | 1, after a longer pause. `--keep-for` is that setting already. |
| The command first copies all that it needs | 1, if it is stopped while it copies. |

Tercet keeps 2, on which erasure and the place's size rest. A snapshot never expires, so its restore can always go on. Nothing expires while the source is lost or its archive is off, either.

## Test

`test_a_restore_goes_on_with_its_second_however_long_it_was_stopped` shows the limit.
