# What the seeds miss

Area: testing. Kind: check. State: of its time.

Seeds do not reach these counters. Other tests do.

| Counters | Why no seed does | Reached by |
|---|---|---|
| `log.salvaged`, `deep.runs_lost`, `deep.manifest_went_back` | More must be lost than the copies cover | `Salvage.*`, `SalvageOfFiles.*`, `Disaster.*`, `HolderFence.*` |
| `deep.install_` `not_merger`, `inputs_apart`, `too_few_copies`, `file_unlisted`, `tombstones_needed`, `malformed` | Only a faulty merge node sends such an install | `InstallCheck.*` |
| `log.bad_record_received`, `peer.malformed_*`, `peer.unknown_message`, `peer.message_too_large`, `resp.protocol_error` | The network alters no byte, and no process lies | `Fence.ARecordThatFailsItsChecksumIsNotStored`, `Admission.*`, `Delivery.*`, the fuzzers |
| `door.input_refused` | The seeds' clients keep few requests in flight | `Overload.*`, `AtTheDoor.*` |
| `auth.*`, `resp.denied`, `resp.login_revoked`, `peer.secret_withdrawn`, `resp.paced_scan_bytes` | A run has no users file, and keeps its secret | `Keyrings.*`, `Rights.*` |
| `control.stray_refused`, `peer.handshake_refused`, `resp.wrong_password` | A run has one cluster and one secret | `Resize.OtherRoleAndOtherClusterAreRefused`, `Admission.*`, `Passwords.*` |
| `resp.connection_*`, `resp.request_*`, `deep.replies_refused`, `peer.lobby_full` | They need thousands of connections, or many megabytes at once | `Bounds.*`, `Reads.AFloodOfLargeAnswersDoesNotPileUpOnTheLink`, `FullLobby.*` |
| `deep.reads_put_off`, `deep.reads_held_back`, `write.lookup_lacked_room`, `write.turns_ended` | They need large values, or very many cold reads | `LargeReads.*`, `Reads.*`, `SlowHolders.*` |
| `gateway.` `reply_awaited_memory`, `request_*`, `cluster_too_old`, `write_refused_after_crash`, `repeat_refused`; `resp.link.request_turned_back` | They need many megabytes at once, an old cluster, a crash of the gateway or a client that sends again | `GatewayRepeats.*`, `GatewayMemory.*`, `GatewayCrowd.*`, `GatewayAndOldCluster.*`, `GatewayService.*` |
| `receipts.forgotten`, `resp.link.fate_forgotten` | A gateway must be out of touch for 30 s | `GatewayReceipts.*` |
| `write.long_lookup_put_off`, `write.range_looked_up_again` | They need hundreds of keys in one tag | `RangeDeletion.*` |
| `archive.*` | The archive is off. It has seeds of its own, in which its place also fails, stalls and fills up | `ArchiveSeeds.*`, `Archive.*`, `Snapshots.*` |
| `log.search_paused` | It needs tens of thousands of records | `LogPacing.*` |
| `log.lost_commits` | Two disks must fail together, and a run that counts it fails | `AbsentMember.RaisesALastingAlarm*` |
| `deep.stale_trees_given_up` | A holder must lack room for two trees while others have it | `LastCopyInAThirdZone.*` |
| `resp.map_put_off` | It needs a large slot map and many clients | `MapStorm.*` |
| `peer.idle_link_closed` | A link must be idle for two minutes | `Delivery.*` |
| `http.*`, `tls.*`, `net.accept_paused` | Seeds use neither HTTP nor `src/posix` | `tests/web`, `tests/posix` |
