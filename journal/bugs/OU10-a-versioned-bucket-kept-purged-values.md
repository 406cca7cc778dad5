# OU10. A bucket with versions kept purged values, and nothing said so

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester, on MinIO. A purged value was still there after eleven times `--keep-for`, since a removal only adds a delete marker.

**Fix.** A backup notices `x-amz-version-id` in any reply, and reports it. `archive start`, `purge` and status then warn, and the manual has the bucket's rule.

| Not chosen | Why |
|---|---|
| Ask the bucket for its versioning or its rules | It needs rights that the archive does not have, and would miss versioning that is turned on later. |
| Remove each version | Versions are there so that a client can't do that. |

**What is left.** Nothing warns while the archive is off, or while versioning is suspended and older versions remain.

**Test.** `test_a_bucket_that_keeps_old_versions_is_named`, which fails on 0.5.0.
