# A newcomer's first hour

Area: tools. Kind: check. State: current.

A model that had not seen the project followed the README and the tutorial, deployed by the manual, and then tried to
explain the fence from the code. It used cdc41916. The deployment ran on four machines made of namespaces, with the real
package and stand-ins for `systemctl`, `sudo` and `apt-get`. The package was packed from the release build, and not by
`make package`. The model had read the manual before the code, so the last part tested whether the code leads to the
argument, and not whether it teaches it.

Every step of the README and the tutorial worked as written, and so did the deployment of the first three machines.

| Stumble | Mend |
|---|---|
| Nothing said how to give `make run` other ports. | The README and the tutorial name `PORT`. |
| The tutorial said that "a copy is missing" after the kill, while status said `0 fully copied`. | It says that each shard lacks one. |
| Status speaks of handing over and of tops that spill, and the manual of hand-offs. | Concepts gives both. |
| No page said which machines must reach which. | Deployment does. |
| A gateway's machine was said to need only `ca.pem`, and the trial write then failed with `WRONGPASS`. | The page names `password` and `redis-tools`. |
| From another folder, the function `ready` looped for ever and printed nothing, since it could not find `ca.pem`. | It prints curl's error, and the page says what it needs. |
| The runbook added a node "on a new machine" with one command. With a copy of another machine's files, the node came up with `wrong address`. | The runbook says that it needs a certificate of its own. Status had named the certificate, though it went on to advise `--advertise`. |
| One procedure ran `tercet status` and `tercet upgrade` with no cluster named, which fails on a deployed machine. | It uses `t`. |
| The runbook's first section only linked to another page. | It is gone. |
| A search of `src/` for "deposed" finds controllers, and the line that does the fencing had no comment. | `Follower::Seal` says what it is for, and leads to `succession.h`. |

## Why a deposed owner can't commit

This is what the code shows. A record commits when two of its epoch's three members have synced it, and the owner learns
that from their acknowledgements. `MayOpen` lets a successor open only once `IsFenced` holds, which takes the replies of
two sealed members. A seal runs `ShardLog::Promise`, and so `Follower::Seal`. From then on `Follower::OnAppend` stores
nothing of that epoch, and `SendAck` reports no position, only who has sealed it. At most one member is left to sync a
new record, which is one too few. The first such acknowledgement also makes the old owner stop leading
(`ShardLog::OnAck`), but safety does not need it to arrive. Any two members include one that has each earlier commit, so
the furthest end among the replies keeps them all.
