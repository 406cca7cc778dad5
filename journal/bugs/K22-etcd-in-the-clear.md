# K22. The manual said that TLS covers all of a process's connections

Area: security. Kind: bug. State: fixed.

**Found by** a model reading the project's documents.

**How it showed.** A controller with the `--tls-*` flags sent plain HTTP to an etcd with an `http` URL.

**Cause.** etcd's URL decides, as meant, and the sentence left that out.

**Fix.** The sentence names the exception, and the controller warns at its start. Refusing would stop existing clusters at their upgrade.

**Test.** `Tls.EtcdMayBePlainInAClusterWithTls` holds the behaviour. The warning has none.

**Cost.** None. A new cluster is now [refused](R48-R49-R50-a-deployment-open-to-its-network.md) such an etcd beyond loopback, unless its controller has `--insecure`.
