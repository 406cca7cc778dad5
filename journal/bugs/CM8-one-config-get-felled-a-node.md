# CM8. One `CONFIG GET` stalled a gateway, or felled a node

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. 131,000 patterns, from a user with no keys, held the loop for 3 s.

**Cause.** Each pattern was matched with each setting's name, in one turn.

**Fix.** It takes 256 patterns. We first meant to bound the words of every command without keys, but the others are linear and cheap, and `COMMAND GETKEYS` and `ACL DRYRUN` take a whole command.

**Test.** `test_every_command_with_the_most_words`.

**Seen to fail** with the program of 72d5279e.
