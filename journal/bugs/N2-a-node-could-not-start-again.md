# N2. A node that was told to start again stayed down

Area: control. Kind: bug. State: fixed.

**Found by** a model testing [I1](I1-a-machine-named-on-some-nodes.md).

**How it showed.** A node had to change its zone after its program had been replaced on disk, as installing a package does. It handed over and never came back.

**Cause.** It ran its program anew by the path of `/proc/self/exe`, which then ends in `(deleted)`. The new program would also have read its flags' files again, so a secret from a pipe was gone, and an edit
of the config file came early. A SIGTERM just before that call was forgotten.

**Fix.** The process builds a new runtime and node from the flags that it has already read, and counts signals across the two.

**Not chosen.** Running `/proc/self/exe` itself mends only the first of these.

**Test.** `test_a_node_starts_again_though_its_program_and_secret_can_no_longer_be_read`.

**Cost.** The new node waits until the old one's workers have finished the jobs that they had begun.
