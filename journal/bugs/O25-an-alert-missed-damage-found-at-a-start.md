# O25. `TercetFileDamaged` missed damage that a start found after an hour away

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A node started on a damaged log after a long absence, and reported it from its first scrape on. The alert never fired.

**Cause.** `increase()` needs a sample from before the event.

**Fix.** The alert also fires for a count above zero that had no sample an hour ago. `TercetEtcdRefuses` had the same form, and got the same fix.

**Test.** A case in `tests/ops/alert_cases.yml`.

**Cost.** Both fire once for old events when a process is first scraped, or after a gap in the scrapes.
