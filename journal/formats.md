# Formats that can change

Area: storage. Kind: decision. State: current.

## The problem

Release 0.1.0 wrote a struct as its bare fields, refused extra bytes, and demanded equal versions in the handshake. No struct
could gain a field, and `Placement` was a wire, log and etcd format at once. Nearly every planned change needed a new field,
and 0.1.0's data was already in use.

## The encoding

| Option | Why not, or why |
|---|---|
| `.proto` files and generated classes | The usual choice. But the logic passes these structs around by value, compares them and gives them methods, so each would need a twin and two conversions. Parsing copies every `bytes` field, where we share the socket's buffer. |
| The old codec, with a length before each struct | The smallest change, and the smallest bytes. But it is a format of our own, which no other tool reads, and every field is paid for even when it is zero. |
| Protobuf's wire format from the plain structs, a field's number being its position (kept) | No message had to be rewritten. protozero does the varints, the keys and the skipping of unknown fields. The risk is a field that is moved by mistake, which the golden schema catches. |

`codec_bench`, on one core of a busy machine, the least of nine rounds. Each cell is microseconds to encode and to decode.

| | 32 appends of 600 bytes | 32 acks | 256 rows of 120 bytes | A manifest of 1,000 files |
|---|---|---|---|---|
| Bytes, old and new | 20,180; 20,592 | 852; 1,104 | 33,569; 34,864 | 29,275; 40,271 |
| 0.1.0's codec | 2.5, 1.4 | 2.3, 0.8 | 8.7, 7.4 | 50, 34 |
| First try: protozero's writer and reader objects | 4.6, 3.4 | 3.4, 2.3 | 32, 11 | 148, 90 |
| Kept | 1.6, 1.3 | 0.7, 0.8 | 6.0, 14 | 52, 66 |
| libprotobuf 3.21, generated code | 2.8, 6.3 | 1.1, 2.5 | 3.7, 18 | 42, 118 (48 with an arena) |

The generated code parsed our bytes and wrote the very same bytes back, for all four. Its times leave out the conversions that we would need.
The timings move by a third from run to run; the rows decoded in 10.5 in two other runs.

The first try measured a nested struct again at each level above it, and wrote through a buffer object a byte at a time. Measuring once, into a list of
lengths, and passing the write position by value made encoding three to five times as fast by itself. Reading fields in their order, with
one comparison of the key each, halved the decoding of acks by itself. A loop over protozero's reader in that order had gained nothing.

The tags made the whole cluster map 9% larger, past the bound that its test sets. A node's ids are the hashes of its names, so they
now travel as their difference from those, which saves 21 bytes a node.

## Telling old bytes from new

Records keep their bytes when they are copied between nodes, and a checkpoint carries a manifest as opaque bytes into the next epoch's opening.
So a flag in a chunk's or a record's header would not have been enough: a new opening can hold an old manifest.

| Option | Why not, or why |
|---|---|
| Rewrite every log and small file at the first start | Needs a crash-safe conversion of up to 8 GiB, and all copies of a record must come out the same. |
| A flag in each header, and a conversion of nested manifests | Every reader must pass the flag on. |
| The bytes say it themselves (kept) | The old codec always begins with a shortest varint, so it never begins with `80 00`. That costs two bytes, and no caller knows of it. |

An old record is decoded into a frozen copy of its struct, encoded the new way, and decoded again. That is slow and rare, and needs no code for any one struct.
So there is no migration to interrupt: one atomic write marks a folder.

## Leaving 0.1.0 by mistake

The old runbook says to restart one process at a time. We first guarded only the nodes. But the controller is restarted too, and a new one would have
rewritten etcd and then admitted a new node among old ones that it can't reach. Old nodes call every controller several times a second when none leads,
and the handshake shows their version, so an elected controller listens for 2 s before its first write.

We followed the old runbook with the real 0.1.0: a new write node among old ones, then a new controller, then a new merge node under it. Each said what to do.
The folders' hashes were unchanged, and the old program took them back and became healthy. After a whole stop, the new program served in 3.3 s, and 0.1.0 refused the folders.

## Two builds in one simulator

A flag that makes one program pretend to be older tests the pretence. So CMake adds a field to seven structs and builds everything again, and the simulator loads that as a shared
library with hidden symbols. It costs a second compilation at `-O1`, in `make test` only. `Placement` is not among the seven, since the test harness reads it across that boundary.

We first had each follower send the leader its version. A leader that listens on a wildcard address can't be found that way, so the leader asks the
controllers that nodes name, which it was probing already.
