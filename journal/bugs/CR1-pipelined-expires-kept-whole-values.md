# CR1: Pipelined `EXPIRE`s kept whole values that no budget counted

Area: speed. Kind: bug. State: fixed.

**Found by** a tester (a model).

## How it showed

A write node with `--memory=256MiB` reached 434 MiB under `EXPIRE`s of 2 MB values, and 730 MiB under `EXEC IFEQ`s that
failed. Requests and replies were a few bytes each.

## Cause

A transaction loads each value that it needs. It let go of those that it had left alone or rebuilt, and kept the rest
until its reply left: values that only got another deadline, and all of them if a condition failed.

## Fix

`Transaction::TakeValues` gives up every value once the write is decided.

## Test

`Transaction.KeepsNoValueOnceItsChangesAreTaken`.
