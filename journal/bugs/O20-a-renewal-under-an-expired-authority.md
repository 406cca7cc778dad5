# O20. A renewal whose chain had expired replaced good certificates

Area: security. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A node was given a valid certificate with an expired intermediate. It loaded them, and every new connection failed.

**Cause.** A reload checked when the whole chain begins, but only when its first certificate ends.

**Fix.** It refuses files whose chain has ended.

**Test.** `Tls.ARenewalUnderAnExpiredAuthorityIsNotTaken`.

**Cost.** None. Nothing else was tried.
