# O8. After the manual's change of authority, no controller could lead once it restarted

**Found by** a model testing the operator's tools.

**How it showed.** The certificates were moved to a new authority as the manual said, and status stayed `Healthy`. After a restart of the controller, etcd refused its certificate.

**Cause.** etcd reads its CA file only at its start, and the manual did not say so. Open connections hid it.

**Fix.** The steps in `docs/security.md` now restart etcd's members in turn. The behaviour is etcd's own, so the program is unchanged.

**Test.** The case that found it passes when it follows the new steps. The project has no test of its own for them yet.

**Cost.** Two rolling restarts of etcd for a change of authority.

**What is left.** An operator who skips that step still sees `Healthy` until a connection to etcd breaks. Reconnecting after each reload would show it at once, and was not built.
