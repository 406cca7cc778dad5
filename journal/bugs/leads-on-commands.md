# Leads on commands, and an empty keyspace

Area: tools. Kind: bug. State: fixed.

**Found by** a model acting as tester of 0.4.0.

| Lead | Outcome |
|---|---|
| A node gave an empty `INFO keyspace` to a user who may not read every key, which passes for an empty database | **Fixed.** Only gateways checked, through their `DBSIZE`. The user's permit now refuses it everywhere, at no cost. `Operator.WhoMayNotReadEveryKey...` shows it |
| `+@all -scan` still lists keys with `EXPORTFROM` | No bug. It is a command with a right of its own, as are `PREFIX` and `RANGE`. Valkey's `-scan` leaves `KEYS` too |
| An inline `{"a":1}` closes the connection | Left. The error names the unbalanced quotes, and nothing is run |
