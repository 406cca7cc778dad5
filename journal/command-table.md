# A command is one row and one function

Area: gateway. Kind: decision. State: current.

**Problem.** A new command needed a verb, a row, a case where `Transaction` parsed it, one where it ran it, and entries in the lists of
which steps use values and which only delete. About thirty commands were about to be added.

Now a row says which words are keys and what must be read of them, and names a function that works on those keys' cells.

| Question | Choice | Why |
|---|---|---|
| Where do parsed options live between queueing and running? | Nowhere: the function parses its words again. | A step had a field for every command's options. Plain `SET`, `MSET` and `SET IFNEWER` usually skip the transaction. |
| How do rows reach the table? | Each file has a function that returns them. | A linker drops a file of a static library that only registers itself. |
| How is a name found? | A hash of its length and its first and last letters. | The old search was linear, and depended on one list with the busiest first. |

The change broke one test, by accident. A transaction's size was counted with `sizeof` of a step, so a smaller step moved the limit.
A gateway and a node of different builds must agree on that count, and it is now a constant.

`SETRANGE` was the first command whose write can be far larger than its request. Forty bytes make a value of 16 MiB, so the limit on a request
no longer bounded a transaction. It now counts the bytes by which values grow, the owner's turn counts the bytes that it encodes, and a job gives up
such values as soon as they are in the log.

## Against Valkey

`tests/clients/test_against_valkey.py` sends seeded random commands from two clients to Tercet and to Valkey 9.1, in both protocols and by both ways in,
and compares the bytes. It found one difference: Valkey has reworded its error for a nested `MULTI`. One difference is on purpose. An unknown
option of `SET` is named in the error, and refuses its whole transaction, since the rest might otherwise run without a condition that its author relied on.

## Libraries of direct clients

Twenty places asked which library a client used. `redirects/client_quirks.h` now has a row for each library, whose fields name behaviour, and
`RetryGuard` holds what `Session` and `Pipeline` knew about the order of retried commands. A gateway's clients have no such object.
