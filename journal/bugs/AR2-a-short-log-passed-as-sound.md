# AR2. An archive with a short log passed as sound, and could not be read at all

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the archive's code before its release.

The end of a chain was looked for only from its last base on. If the log ended before that base, as in a copy of the folder that was cut short, the chain had no end and so no seconds.
`snapshot verify` then had nothing to check, and said that all was sound. `export --from` refused every second, though the earlier bases and their log were whole.

**Fix.** A base is written only after the log has reached it. So a log that does not reach one is a problem, which `list` and `verify` name, and which makes `--at latest` fail. The end is then looked for from the chain's first base.

**The second fix.** A loss of only the objects after the last bases still looked like a site that was lost at that moment. Now each backup writes a receipt after each log object, over its last one, and a reader names an object that has a receipt and is missing.
That costs one more small request for each object. A receipt counts only while its chain is open and ends before it, so a stale one raises no alarm, whatever the clocks did.

**What can't be known.** A place that loses the receipts together with the log's end is, byte for byte, the archive of a site that was lost earlier.

**Tests.** `Archive.ALogThatEndsBeforeTheLastBases*` and `Archive.ALogThatHasLostOnlyItsEndIsNamed`.
