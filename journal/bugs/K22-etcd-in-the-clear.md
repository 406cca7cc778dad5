# K22. The manual said that TLS covers all of a process's connections

**Found by** a model reading the project's documents.

**How it showed.** A controller with the `--tls-*` flags sent plain HTTP to an etcd with an `http` URL.

**Cause.** etcd's URL decides, as meant, and the sentence left that out.

**Fix.** The sentence names the exception, and the controller warns at its start. Refusing would stop existing clusters at their upgrade.

**Test.** `Tls.EtcdMayBePlainInAClusterWithTls` holds the behaviour. The warning has none.

**Cost.** None. That the runbook's own etcd is open to its network is R48, which is still open.
