# S8. A slow reader that has half-closed loses the end of its reply

**Still open.** No fix has been tried.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. A client sent a `GET` of 16 MiB, shut its sending side, and read steadily at 40 KiB/s. The
connection ended after 4.6 MB. Without the half-close the reply arrives whole.

**Cause.** `src/resp/session.cc` measures progress by the node's own queue, which moves only when the kernel has drained
about a third of a send buffer of 4 MiB. So a slow reader passes for one that has been stuck for 10 s.

**A way to fix it.** Count the bytes that the client has acknowledged (`SIOCOUTQ`). The same measure ends slow readers
after `QUIT`, when memory is short, and in long pipelines.

**Test.** `test_a_slow_reader_that_has_half_closed_gets_its_whole_reply`, in `tests/known/test_slow_readers.py`. It is
expected to fail.
