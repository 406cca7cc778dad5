# Stock libraries go only through gateways

Area: gateway. Kind: decision. State: current.

**The problem.** Ten wrong answers (W9a to W42) and four outages (C1, C2, C13, C30) stayed open for libraries that talk to nodes. Each is a habit of the library, and most pages say why no reply
of a node can cure it. Nodes meanwhile carried nine quirks of three libraries. Gateways had ended all fourteen, but clusters from before 0.4.0 still had `direct_clients` on, and an ordinary resize was enough.

**The rule.** A direct connection that has sent `CLIENT SETINFO LIB-NAME` gets no data, and the error names the gateway. It stands in `Dispatcher::ban`.

| Option | Verdict |
|---|---|
| More quirks | They had not closed these rows in three releases, and several had bugs of their own (W16, W21, W25, W32). |
| End the direct path | The bench, the checker and most tests use it. |
| Refuse only after `tercet upgrade` | Gentler in the rolling restart, but all quirks would stay for another release, and the restart is what triggers W9a, W20 and W31. Moving programs to gateways needs no stop, so it became the upgrade's first step. |
| Refuse the map too | Libraries report a missing map with words of their own, and the user would never see ours. |
| Go by the stored name | A user with no right to `CLIENT` never stores one, and libraries ignore that error. So the attempt counts, and nothing takes it back. |
| Count `LIB-VER` too | redis-py still sends it when its name is turned off, and a version names no library. |

**What we meant to delete, and kept.** `RetryCloser` picks the moment to close a fenced connection, and looked like a quirk. But nameless clients had that behaviour too, and redis-py 4.3.4, which gives no name,
repeats a whole pipeline that is cut off (W12). Without it, such clients would have got a new way to count twice. So nameless clients are served exactly as before, and their tests are unchanged.
For the same library, half of C1 stays open.

## The rule `versioned-only`

A gateway's fence guesses which write is a repeat (A1), and a nameless direct client has no fence at all. A user with this rule may send only writes that their version makes harmless, so nothing is guessed.
`IsHarmlessToRepeat` defines them for both the rule and the fence.

- **`KEEPTTL` is out.** The fence had let it pass. A repeat of it is harmless, but `SET v1 IFNEWER 1 EX 10` and `SET v2 IFNEWER 2 KEEPTTL` leave a deadline in one order and none in the other.
- **`MULTI` is allowed, and the writes inside it are refused.** Denying `MULTI` itself, as a rule of Redis does, lets the writes behind it run one by one.

## Tests

| Test | Seen to fail |
|---|---|
| `test_named_libraries.py`, with redis-py, its asyncio client, ioredis, node-redis and Glide | With release 0.5.0, which applied the first `INCR` |
| `NamedLibrary.*`, but for the test of a nameless client | With the name ignored |
| The two tests of `Rights` that name `VersionedOnly` | With the rule ignored |

`test_users.py` sends five writes in all 120 orders, with repeats, through a gateway and to a node. Release 0.5.0 does not start with its users file.

The change took about 590 lines out of the program, and 1,300 out of the tests.

Speed was not measured. A plain read or write has one lookup less, and each command one comparison more.

## A try by a model that did not write it

Nothing broke. On real processes it tried:

- A name that was refused, emptied, sent inside `MULTI`, or followed by `RESET`. The node served no data after any.
- redis-cli, redis-benchmark, the Prometheus exporter, and `tercet export` of both releases, at a node. All were served.
- Gateways of 0.5.0 and of this release, in front of nodes of both.
- As a `versioned-only` user, at a node and through both gateways: about 45 forms of other writes, and a transaction that was open when the rule came. None was applied.
- In the same three places, 150 sets of versioned writes in four orders each, with repeats. They had the least and the greatest version, and deadlines that had passed. All orders left the same value, version and deadline.

`test_directly_no_update_is_lost` had lost its resize and its kill along with the libraries that ran them. A nameless client runs them again.
