# O8. After the manual's change of authority, no controller could lead once it restarted

Area: security. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The certificates were moved to a new authority as the manual said, and status stayed `Healthy`. After a restart of the controller, etcd refused its certificate.

**Cause.** etcd reads its CA file only at its start, and the manual did not say so. Open connections hid it.

**Fix.** The steps in `docs/security.md` now restart etcd's members in turn. The behaviour is etcd's own.

**Test.** The case that found it passes when it follows the new steps.

**Cost.** Two rolling restarts of etcd for a change of authority.

**The false all-clear.** An operator who skipped that step still saw `Healthy`. Each controller now makes one new connection to each `https` member every 3 s, and status is `DEGRADED` after three failures in a row.
Replacing the connections in use after a reload would have turned the mistake into an outage at once. Trying only after a reload would miss a certificate that expires. It costs a handshake every 3 s.
The test is `test_status_says_so_while_etcd_would_refuse_the_controllers_new_certificate`.
