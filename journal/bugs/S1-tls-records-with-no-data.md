# S1. A stranger who kept asking to renegotiate TLS froze the node

Area: security. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed.** A TLS 1.2 connection with no password repeated its ClientHello for 8 s. Another client's `PING` waited 8 s, the node grew by 170 MiB, and it was found down.

**Cause.** `SSL_read_ex` does not return while records without data keep coming, and each refusal's alert joined an unbounded queue. TLS 1.3's key updates take the same path. Records of one byte
were a second way: the loop read until its buffer was full, which is two million records in a turn.

**Fix.** The transport counts every record, and takes one off for each that gives data. More than 64 left over within a second end the connection, in every version and on both sides. OpenSSL is made
to return by failing its next read of the socket. One call also takes at most 256 records.

**Tests.** `TlsFlood.OfRecordsWithNoDataEndsTheConnection`, with key updates, and `TlsFlood.IsNotSeenInAFewChangesOfKeysOrInTinyRecords`. On real processes the `PING` now waited 0.07 s, and the node grew by 1 MiB.

**Cost.** Two callbacks for each record. Not measured.

**Not chosen.** Closing at the first request to renegotiate would have left key updates and empty records. A bound for the connection's life would in the end cut off an honest client that changes keys by the hour.
