# For `promtool test rules`. In each case all is well for ten minutes, and then it is not.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'tercet_node_lease_seconds{job="t",instance="a"}', values: 959x9 899-60x14}
      - {series: 'tercet_node_lease_seconds{job="t",instance="b"}', values: 959x99}
    alert_rule_test:
      - {alertname: TercetLeaseRunningOut, eval_time: 10m}
      - alertname: TercetLeaseRunningOut
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, job: t}
            exp_annotations:
              summary: A write node stops serving in 839 s, as no controller renews its lease.
              action: Start one controller with etcd, or a majority of the controllers, and check the network to them.

  - interval: 1m
    input_series:
      - {series: 'tercet_cluster_shards', values: 64x99}
      - {series: 'tercet_cluster_shards_serving', values: 64x9 61x89}
    alert_rule_test:
      - {alertname: TercetShardsNotServing, eval_time: 10m}
      - alertname: TercetShardsNotServing
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 3 shards refuse reads, writes or both.
              action: Run tercet status, which says what each waits for.

  - interval: 1m
    input_series:
      - {series: 'tercet_controller_leading{job="t",instance="a"}', values: 1x9 0x89}
      - {series: 'tercet_controller_leading{job="t",instance="b"}', values: 0x99}
    alert_rule_test:
      - {alertname: TercetNoLeader, eval_time: 10m}
      - alertname: TercetNoLeader
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, job: t}
            exp_annotations:
              summary: No controller leads, so a failed node would not be replaced.
              action: Check etcd and the controllers' /health.

  - interval: 1m
    input_series:
      - {series: 'tercet_controller_leading{job="t"}', values: 1x9 stale}
      - {series: 'up{job="t"}', values: 1x9 0x89}
      - {series: 'tercet_controller_leading{job="live"}', values: 1x99}
      - {series: 'up{job="live"}', values: 1x99}
      - {series: 'tercet_controller_leading{job="no-longer-scraped"}', values: 1x9 stale}
      - {series: 'up{job="no-longer-scraped"}', values: 1x9 stale}
      - {series: 'up{job="another-product"}', values: 0x99}
    alert_rule_test:
      - {alertname: TercetNoLeader, eval_time: 10m}
      - alertname: TercetNoLeader
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, job: t}
            exp_annotations:
              summary: No controller leads, so a failed node would not be replaced.
              action: Check etcd and the controllers' /health.
      - {alertname: TercetClusterDown, eval_time: 10m}
      - alertname: TercetClusterDown
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: critical, job: t}
            exp_annotations:
              summary: No process of t answers.
              action: Check its machines and their network, and start every process.

  # This one has never answered.
  - interval: 1m
    input_series:
      - {series: 'up{job="tercet-b"}', values: 0x99}
    alert_rule_test:
      - alertname: TercetClusterDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, job: tercet-b}
            exp_annotations:
              summary: No process of tercet-b answers.
              action: Check its machines and their network, and start every process.

  - interval: 1m
    input_series:
      - {series: 'tercet_cluster_nodes{role="merge",state="down"}', values: 0x9 2x89}
      - {series: 'tercet_cluster_nodes{role="merge",state="up"}', values: 4x99}
    alert_rule_test:
      - {alertname: TercetNodeDown, eval_time: 14m}
      - alertname: TercetNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, role: merge, state: down}
            exp_annotations:
              summary: 2 merge nodes are down.
              action: Start them, or forget them with tercet remove.

  - interval: 1m
    input_series:
      - {series: 'tercet_node_debt_bytes{instance="a"}', values: 50x9 60x89}
      - {series: 'tercet_node_debt_limit_bytes{instance="a"}', values: 100x99}
      - {series: 'tercet_node_debt_bytes{instance="merge"}', values: 0x99}
      - {series: 'tercet_node_debt_limit_bytes{instance="merge"}', values: 0x99}
    alert_rule_test:
      - {alertname: TercetDebtHigh, eval_time: 14m}
      - alertname: TercetDebtHigh
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The debt of a is 60% of its limit.
              action: Add nodes of the role that tercet status names as the bottleneck.

  - interval: 1m
    input_series:
      - {series: 'tercet_node_refused_writes_total{job="on-and-off"}', values: 0x9 5 5 10 10 15 15 20 20}
      - {series: 'tercet_node_refused_writes_total{job="one-failover"}', values: 0x9 500x89}
    alert_rule_test:
      - {alertname: TercetWritesRefused, eval_time: 12m}
      - alertname: TercetWritesRefused
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical, job: on-and-off}
            exp_annotations:
              summary: About 5 writes were refused in two minutes.
              action: Add nodes of the role that tercet status names as the bottleneck.

  - interval: 1m
    input_series:
      - {series: 'tercet_node_backup_lag_seconds{instance="a"}', values: 2x9 5x89}
    alert_rule_test:
      - {alertname: TercetBackupLag, eval_time: 11m}
      - alertname: TercetBackupLag
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The backup a is 5s behind.
              action: Check its disk and network, or add backups.

  - interval: 1m
    input_series:
      - {series: 'tercet_cluster_shards_single_copy', values: 0x9 7x89}
    alert_rule_test:
      - {alertname: TercetSingleCopy, eval_time: 14m}
      - alertname: TercetSingleCopy
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The log or the files of 7 shards are on one live machine at most.
              action: Start the nodes that are down, or add a backup on another machine.

  - interval: 1m
    input_series:
      - {series: 'tercet_cluster_zones{job="one"}', values: 1x99}
      - {series: 'tercet_cluster_zones{job="two"}', values: 2x99}
      - {series: 'tercet_cluster_zones{job="three"}', values: 3x99}
      - {series: 'tercet_cluster_shards_single_zone{job="one"}', values: 64x99}
      - {series: 'tercet_cluster_shards_single_zone{job="two"}', values: 0x9 7x89}
      - {series: 'tercet_cluster_shards_zone_exposed{job="two"}', values: 64x99}
      - {series: 'tercet_cluster_shards_zone_exposed{job="three"}', values: 0x9 5x89}
    alert_rule_test:
      - {alertname: TercetSingleZone, eval_time: 14m}
      - alertname: TercetSingleZone
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: two}
            exp_annotations:
              summary: The log or the files of 7 shards are in one zone only.
              action: Start the nodes that are down, or add a backup in another zone.
      - {alertname: TercetZoneExposed, eval_time: 24m}
      - alertname: TercetZoneExposed
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, job: three}
            exp_annotations:
              summary: The loss of one zone could stop 5 shards.
              action: Start the nodes that are down, and give each zone a node of each role.

  # Processes that were away for two hours, and had counted an event by their first scrape.
  - interval: 1m
    input_series:
      - {series: 'tercet_node_damaged_files_total{instance="a"}', values: 0x9 _x120 1x99}
      - {series: 'tercet_controller_etcd_refusals_total{instance="b"}', values: 0x9 _x120 1x99}
    alert_rule_test:
      - alertname: TercetFileDamaged
        eval_time: 132m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: a has found damaged files.
              action: They are repaired from other nodes. Read its log, and check or replace its disk.
      - {alertname: TercetFileDamaged, eval_time: 195m}
      - alertname: TercetEtcdRefuses
        eval_time: 132m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations:
              summary: etcd has refused requests of b.
              action: Read that controller's log, which has etcd's reasons.
      - {alertname: TercetEtcdRefuses, eval_time: 140m}

  - interval: 1m
    input_series:
      - {series: 'tercet_cluster_shards', values: 64x99}
      - {series: 'tercet_cluster_shards_fully_copied', values: 64x9 60x89}
    alert_rule_test:
      - {alertname: TercetCopiesMissing, eval_time: 69m}
      - alertname: TercetCopiesMissing
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 4 shards have lacked a copy for an hour.
              action: See the copies under way in tercet status.

  - interval: 1m
    input_series:
      - {series: 'tercet_node_disk_free_bytes{instance="a"}', values: 15x9 10x89}
      - {series: 'tercet_node_disk_total_bytes{instance="a"}', values: 100x99}
    alert_rule_test:
      - {alertname: TercetDiskLow, eval_time: 19m}
      - alertname: TercetDiskLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The disk of a is 10% free.
              action: Add a node of its role.

  - interval: 1m
    input_series:
      - {series: 'tercet_cluster_disks_full{role="backup"}', values: 0x9 2x89}
    alert_rule_test:
      - {alertname: TercetDiskFull, eval_time: 10m}
      - alertname: TercetDiskFull
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, role: backup}
            exp_annotations:
              summary: 2 backup nodes take no new data.
              action: Free space, or add a node of that role.

  - interval: 1m
    input_series:
      - {series: 'tercet_cluster_troubles{kind="etcd"}', values: 0x9 2x89}
    alert_rule_test:
      - {alertname: TercetTrouble, eval_time: 11m}
      - alertname: TercetTrouble
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, kind: etcd}
            exp_annotations:
              summary: Status names 2 troubles of the kind etcd.
              action: Run tercet status, which gives each one's cause.

  - interval: 1m
    input_series:
      - {series: 'tercet_cluster_archive_holes', values: 0x9 1x89}
    alert_rule_test:
      - {alertname: TercetArchiveHole, eval_time: 9m}
      - alertname: TercetArchiveHole
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The archive can't give some of its seconds.
              action: Run tercet status for the times, and tercet snapshot verify for a lost object.

  - interval: 1m
    input_series:
      - {series: 'tercet_controller_etcd_refusals_total{instance="a"}', values: 0x9 1x89}
    alert_rule_test:
      - {alertname: TercetEtcdRefuses, eval_time: 9m}
      - alertname: TercetEtcdRefuses
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: etcd has refused requests of a.
              action: Read that controller's log, which has etcd's reasons.

  - interval: 1m
    input_series:
      - {series: 'tercet_node_damaged_files_total{instance="a"}', values: 0x9 1x89}
    alert_rule_test:
      - {alertname: TercetFileDamaged, eval_time: 9m}
      - alertname: TercetFileDamaged
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: a has found damaged files.
              action: They are repaired from other nodes. Read its log, and check or replace its disk.

  - interval: 1m
    input_series:
      - {series: 'tercet_certificate_expiry_timestamp_seconds{instance="a",use="etcd"}', values: 1210170x99}
    alert_rule_test:
      - {alertname: TercetCertificateExpires, eval_time: 19m}
      - alertname: TercetCertificateExpires
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, use: etcd}
            exp_annotations:
              summary: The etcd certificate of a expires in 13d 23h 49m 30s.
              action: Replace its files. No restart is needed.

  - interval: 1m
    input_series:
      - {series: 'tercet_node_shards_with_lost_writes{instance="a"}', values: 0x9 2x200 0x9}
    alert_rule_test:
      - {alertname: TercetWritesLost, eval_time: 9m}
      - alertname: TercetWritesLost
        eval_time: 200m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: a has writes that 2 shards went on without, perhaps acknowledged.
              action: Read the notes in its folder set-aside/, load those slots again, and then remove the notes.
      - {alertname: TercetWritesLost, eval_time: 215m}

  - interval: 1m
    input_series:
      - {series: 'tercet_gateway_serving{instance="a"}', values: 1x9 0x89}
    alert_rule_test:
      - {alertname: TercetGatewayDown, eval_time: 10m}
      - alertname: TercetGatewayDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: The gateway a does not serve its clients.
              action: Ask its /health, or start it.

  - interval: 1m
    input_series:
      - {series: 'tercet_gateway_serving{instance="a"}', values: 1x9 stale}
      - {series: 'up{instance="a"}', values: 1x9 0x89}
    alert_rule_test:
      - {alertname: TercetGatewayDown, eval_time: 10m}
      - alertname: TercetGatewayDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: The gateway a does not serve its clients.
              action: Ask its /health, or start it.

  - interval: 1m
    input_series:
      - {series: 'tercet_gateway_errors_total{instance="a"}', values: 0x9 5+5x89}
    alert_rule_test:
      - {alertname: TercetGatewayErrors, eval_time: 12m}
      - alertname: TercetGatewayErrors
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: Requests through the gateway a keep failing.
              action: See the other alerts, and its line in tercet status.

  - interval: 1m
    input_series:
      - {series: 'tercet_gateway_detours{instance="a"}', values: 0x9 1x89}
      - {series: 'tercet_gateway_unreached_nodes{instance="a"}', values: 0x99}
    alert_rule_test:
      - {alertname: TercetGatewayCutOff, eval_time: 14m}
      - alertname: TercetGatewayCutOff
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The gateway a can't reach some nodes by itself.
              action: Check the network between them.

  - interval: 1m
    input_series:
      - {series: 'tercet_gateway_last_crash_timestamp_seconds{instance="a"}', values: 0x9 590x89}
    alert_rule_test:
      - {alertname: TercetGatewayCrashed, eval_time: 9m}
      - alertname: TercetGatewayCrashed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The gateway a has crashed.
              action: Read its log.
      - {alertname: TercetGatewayCrashed, eval_time: 75m}

  - interval: 1m
    input_series:
      - {series: 'tercet_node_merge_debt_bytes{instance="rising"}', values: 0x9 1e8+1e8x19 2e9-1e8x19}
      - {series: 'tercet_node_merge_debt_bytes{instance="one step"}', values: 0x9 9e9x39}
      - {series: 'tercet_node_merge_debt_bytes{instance="creeping"}', values: 0+1e6x49}
      - series: 'tercet_node_merge_debt_bytes{instance="waves"}'
        values: 0x9 0+1e9x3 0+1e9x3 0+1e9x3 0+1e9x3 0+1e9x3 0+1e9x3 0+1e9x3
    alert_rule_test:
      - {alertname: TercetMergeDebtRising, eval_time: 14m}
      - alertname: TercetMergeDebtRising
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: warning, instance: rising}
            exp_annotations:
              summary: The merge debt of rising keeps rising.
              action: Add merge nodes, unless the surge will end soon.
      - {alertname: TercetMergeDebtRising, eval_time: 34m}

  # A real surge. The debt levels off once hand-offs are held back, and writes were slowed after nine minutes.
  - interval: 20s
    input_series:
      - series: 'tercet_node_merge_debt_bytes{instance="surge"}'
        values: >-
          0 0 4e6 14e6 1e6 10e6 15e6 111e6 221e6 228e6 281e6 307e6 348e6 353e6 398e6 414e6 422e6 449e6 454e6 455e6
          449e6 449e6 440e6 443e6 431e6 440e6 443e6 513e6 510e6 507e6
    alert_rule_test:
      - alertname: TercetMergeDebtRising
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, instance: surge}
            exp_annotations:
              summary: The merge debt of surge keeps rising.
              action: Add merge nodes, unless the surge will end soon.

  - interval: 1m
    input_series:
      - {series: 'tercet_feed_serving{job="t",instance="a"}', values: 1x9 0x89}
      - {series: 'tercet_feed_serving{job="t",instance="b"}', values: 1x9 stale}
      - {series: 'up{job="t",instance="b"}', values: 1x9 0x89}
    alert_rule_test:
      - {alertname: TercetFeedDown, eval_time: 10m}
      - alertname: TercetFeedDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, job: t, instance: a}
            exp_annotations:
              summary: The feed a gives its readers no changes.
              action: Ask its /health, or start it.
          - exp_labels: {severity: critical, job: t, instance: b}
            exp_annotations:
              summary: The feed b gives its readers no changes.
              action: Ask its /health, or start it.
