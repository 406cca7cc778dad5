# BK9: Rewriting the credentials ended the follower

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. The other faults here were found by reading the code against the specifications of HTTP and S3.

## How it showed

A job renewed the credentials with `>`, so the file was empty for a moment, and `restore --follow` exited.

## Cause

The file was read for each request, and an incomplete one counted as a mistake of the operator's.

## Fix

The store keeps the last credentials that it could read. Of the same kind:

- `400 RequestTimeout`, `408` and `OperationAborted` are tried again.
- `export --from` and `snapshot` try each read for a minute, once the place has answered.
- A reply with no length ends with the connection, and one of the status 1xx is not the last.
- A list that is cut short with no token to go on is an error, where it passed for the whole.
- The sweeper deletes a folder only if it is empty, since some servers delete one with all in it. This has no test.

## Other ways, and wrong guesses

The first request gets no patience, so a wrong endpoint still fails at once.

## Cost

Emptying the file no longer takes access away from a running process.

## Tests

`tests/ops/test_archive_s3.py`.
