# OUT1: A node that returned with an old users file took shards and let a removed user in

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model).

## How it showed

A write node was down while a password was changed and a user was removed. When it returned it got its share. A third
of all writes then failed with no end, and the removed user read that node's keys through the gateway.

## Cause

Each process went by its own files. Status compared them, and nothing acted on that. The same held for admin keys: a
controller or write node with an old file took orders from a revoked key, and one with no file from the secret alone.

## Fix

The leader judges each process's files, by the rules in `control/members/key_vetting.h`. [Its page](../key-vetting.md)
has the ways that lost. A process that comes up with another users file than most lets nobody in and is not ready, and
a write node gets no shards, until it has theirs. A key gives orders only while most admins files list it. Status names
controllers and merge nodes whose users differ too, and each process whose admins do.

## Cost

A users file must be changed in the running processes, as the manual says. One that only a restart brings in holds that
node back until most have it. An order with a new key works once most processes have read it.

## Tests

`ReturningNode.*`, `SkippedNode.*` and `SkippedAdmins.*`.
