# FD2. Tiny files hid a link that drops large packets

Area: control. Kind: bug. State: fixed.

**Found by** `test_an_empty_backup_that_gets_no_large_packets_is_named_and_loses_its_files`, which failed once in CI.
Sixteen copies at a time failed 8 times, and 6 times on the program from before the speed work.

**How it showed.** An empty backup kept its share of the files for over 40 s, though it copied at under 100 bytes a second.

**Cause.** A backup loses its share if it gets no files for 20 s. The link broke and was opened again every 6 s, and a
file of a few hundred bytes sometimes crossed it before the first large packet. Any gain began the 20 s again.

**Fix.** Only a gain of 16 KiB counts, or 8 KiB of old files, which count as they are copied and again once they are held. `ABackupThatGetsOnlyFilesOfOnePacketLosesItsShare` holds that.
