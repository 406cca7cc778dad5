# R13. A version was shown past its deadline while the owner was slow

Area: time. Kind: bug. State: fixed.

**Found by** a model's independent check of 0.2.0, in 67 reads that were up to 1.8 s late.

**Cause.** A read that meets a passed deadline asks the owner to log the time. The owner gave one error both for "the time has not come" and for "I can't
log it", and on any error or after 500 ms the reader gave its first answer.

**Fix.** The owner answers `false` if the time has not come, and only then does the first answer stand. Otherwise a backup redirects and an owner refuses.

**Test.** `Versions.NoneIsShownPastItsDeadlineBecauseTheOwnerIsSlow`.

**Cost.** Such a read gets an error while its shard can't commit. An owner of 0.2.0 never says `false`, so a new backup redirects to it. Nothing else was tried.
