# Text as its author saw it

Area: tools. Kind: decision. State: current.

`zone = "hall-a "` [was a second zone](bugs/I2-a-stray-space-made-a-zone.md). Trimming that one flag would have left no-break and zero-width spaces, a carriage return from a Windows file, curly quotes from a chat,
`o` with a combining diaeresis beside `ö`, and `Hall-A`. The same characters reach machines, node names, addresses, secrets and passwords.

The limit on any fix is that clusters already run with such bytes, consistently and so correctly, and must upgrade node by node.

## One function

`base/spelling.h` has `Tidy`, which gives what a reader sees, and `Likeness`, which also folds case. Both rest on utf8proc, whose archive is small and whose licence allows static linking. ICU would have added 30 MB
of tables. Every flag's value is tidied in one place, except paths, which may really hold anything, and names and secrets, whose bytes older programs need.

## Names

| Option | Outcome |
|---|---|
| Refuse anything odd | An upgraded node does not start. And `Hall-A` is not odd until it meets `hall-a`. |
| Tidy at the node | While the upgrade rolls, the upgraded nodes of `"hall-a "` are a second zone: the very bug. |
| Hash the likeness | The same, for every name with a capital letter. |
| The node offers its bytes, and the leader answers with the spelling that most listed nodes use, or else the tidy one | Chosen. It is the exchange that already corrected machines. A cluster that agrees on a stray space keeps it, and one that disagrees converges. |

Bytes that are not UTF-8 could be any of many encodings, so a new node refuses them in a name. A folder that has joined goes on, and they are compared as Latin-1, the likeliest.

## Secrets and passwords

The handshake has room for one proof, so trying both forms would have taken a second dial. But each end already knows the other's newest version when it signs. Two new programs use the tidy secret, and a link
to an old one uses the bytes, as before. A password is compared tidy on both sides, so a client that reads the same damaged file and a person who types what they see both get in. Case still counts in both.
A secret of random bytes loses the control characters among them, about a quarter, which leaves 32 such bytes over 170 bits.

## What a tester added

Eleven zones came of one cluster's attempts at `hall-a`. So `Likeness` now also drops a comma or an unpaired quote at either end, folds the Cyrillic and Greek letters that look Latin, and undoes one
double encoding (`KÃ¶ln`). Within one alphabet the fold is one to one, so it joins no two names that look different. A name with U+FFFD has lost a letter for good, and a new node refuses it.

Paths were left exact, and so `--data` with a carriage return quietly made a new, empty folder that took the node's `--name`. They still are exact, but such a folder is no longer made.

## What it does not do

`hall_a` and `hall-a` stay distinct, since a reader sees that they differ. Status shows the count of zones, and each node's.
