# Prometheus alert rules. Scrape every node, controller, gateway and feed, with one job for each cluster.
# The manual's page on monitoring says more about each alert.
groups:
  - name: tercet
    rules:
      - alert: TercetShardsNotServing
        expr: tercet_cluster_shards - tercet_cluster_shards_serving > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards refuse reads, writes or both."
          action: "Run tercet status, which says what each waits for."

      - alert: TercetWritesLost
        expr: tercet_node_shards_with_lost_writes > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has writes that {{ $value }} shards went on without, perhaps acknowledged."
          action: "Read the notes in its folder set-aside/, load those slots again, and then remove the notes."

      - alert: TercetNoLeader
        # Controllers that don't answer have no series, so a job is also known by its nodes and by its past.
        expr: >
          (
            sum by (job) (tercet_node_connections) * 0
            or sum by (job) (last_over_time(tercet_controller_leading[1w])) * 0 and on (job) up
            or sum by (job) (tercet_controller_leading)
            or sum by (job) (up{job=~"tercet.*"}) * 0
          ) unless on (job) tercet_controller_leading == 1
          or absent_over_time(tercet_controller_leading[1w])
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so a failed node would not be replaced."
          action: "Check etcd and the controllers' /health."

      - alert: TercetLeaseRunningOut
        expr: min by (job) (tercet_node_lease_seconds) < 14 * 60
        labels: {severity: critical}
        annotations:
          summary: "A write node stops serving in {{ $value }} s, as no controller renews its lease."
          action: "Start one controller with etcd, or a majority of the controllers, and check the network to them."

      - alert: TercetClusterDown
        expr: >
          sum by (job) (up) == 0
          and on (job) (up{job=~"tercet.*"} or last_over_time(tercet_controller_leading[1w]))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No process of {{ $labels.job }} answers."
          action: "Check its machines and their network, and start every process."

      - alert: TercetNodeDown
        expr: tercet_cluster_nodes{state="down"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes are down."
          action: "Start them, or forget them with tercet remove."

      - alert: TercetDebtHigh
        expr: tercet_node_debt_bytes / tercet_node_debt_limit_bytes > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The debt of {{ $labels.instance }} is {{ $value | humanizePercentage }} of its limit."
          action: "Add nodes of the role that tercet status names as the bottleneck."

      - alert: TercetMergeDebtRising
        # It rises and falls with every merge, so this compares its troughs. One step up does not last long enough.
        expr: >
          min_over_time(tercet_node_merge_debt_bytes[2m])
          - min_over_time(tercet_node_merge_debt_bytes[2m] offset 2m) > 32 * 2^20
        for: 3m  # No longer, since the debt levels off once hand-offs are held back.
        labels: {severity: warning}
        annotations:
          summary: "The merge debt of {{ $labels.instance }} keeps rising."
          action: "Add merge nodes, unless the surge will end soon."

      - alert: TercetWritesRefused
        # From the counters, since a rate of the last half second misses refusals that come and go.
        expr: sum by (job) (increase(tercet_node_refused_writes_total[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "About {{ $value | humanize }} writes were refused in two minutes."
          action: "Add nodes of the role that tercet status names as the bottleneck."

      - alert: TercetBackupLag
        expr: tercet_node_backup_lag_seconds > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The backup {{ $labels.instance }} is {{ $value | humanizeDuration }} behind."
          action: "Check its disk and network, or add backups."

      - alert: TercetSingleCopy
        expr: tercet_cluster_shards_single_copy > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The log or the files of {{ $value }} shards are on one live machine at most."
          action: "Start the nodes that are down, or add a backup on another machine."

      - alert: TercetSingleZone
        expr: tercet_cluster_shards_single_zone > 0 and tercet_cluster_zones >= 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The log or the files of {{ $value }} shards are in one zone only."
          action: "Start the nodes that are down, or add a backup in another zone."

      - alert: TercetZoneExposed
        # With two zones, the loss of either always stops some shards.
        expr: tercet_cluster_shards_zone_exposed > 0 and tercet_cluster_zones >= 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one zone could stop {{ $value }} shards."
          action: "Start the nodes that are down, and give each zone a node of each role."

      - alert: TercetCopiesMissing
        expr: tercet_cluster_shards - tercet_cluster_shards_fully_copied > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have lacked a copy for an hour."
          action: "See the copies under way in tercet status."

      - alert: TercetDiskLow
        expr: tercet_node_disk_free_bytes / tercet_node_disk_total_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} free."
          action: "Add a node of its role."

      - alert: TercetDiskFull
        expr: tercet_cluster_disks_full > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes take no new data."
          action: "Free space, or add a node of that role."

      - alert: TercetTrouble
        expr: tercet_cluster_troubles > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Status names {{ $value }} troubles of the kind {{ $labels.kind }}."
          action: "Run tercet status, which gives each one's cause."

      - alert: TercetArchiveHole
        expr: tercet_cluster_archive_holes > 0
        labels: {severity: warning}
        annotations:
          summary: "The archive can't give some of its seconds."
          action: "Run tercet status for the times, and tercet snapshot verify for a lost object."

      - alert: TercetGatewayDown
        expr: >
          tercet_gateway_serving == 0
          or (up == 0 and on (job, instance) last_over_time(tercet_gateway_serving[1w]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The gateway {{ $labels.instance }} does not serve its clients."
          action: "Ask its /health, or start it."

      - alert: TercetGatewayErrors
        expr: increase(tercet_gateway_errors_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Requests through the gateway {{ $labels.instance }} keep failing."
          action: "See the other alerts, and its line in tercet status."

      - alert: TercetGatewayCutOff
        expr: tercet_gateway_detours + tercet_gateway_unreached_nodes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} can't reach some nodes by itself."
          action: "Check the network between them."

      - alert: TercetGatewayCrashed
        expr: tercet_gateway_last_crash_timestamp_seconds > 0 and time() - tercet_gateway_last_crash_timestamp_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} has crashed."
          action: "Read its log."

      - alert: TercetFeedDown
        expr: >
          tercet_feed_serving == 0
          or (up == 0 and on (job, instance) last_over_time(tercet_feed_serving[1w]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The feed {{ $labels.instance }} gives its readers no changes."
          action: "Ask its /health, or start it."

      - alert: TercetEtcdRefuses
        # A process may count an event before its first scrape, and increase() needs an earlier sample.
        expr: >
          increase(tercet_controller_etcd_refusals_total[5m]) > 0
          or (tercet_controller_etcd_refusals_total > 0 unless tercet_controller_etcd_refusals_total offset 5m)
        labels: {severity: warning}
        annotations:
          summary: "etcd has refused requests of {{ $labels.instance }}."
          action: "Read that controller's log, which has etcd's reasons."

      - alert: TercetFileDamaged
        # A start counts the damage that it finds before its first scrape.
        expr: >
          increase(tercet_node_damaged_files_total[1h]) > 0
          or (tercet_node_damaged_files_total > 0 unless tercet_node_damaged_files_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged files."
          action: "They are repaired from other nodes. Read its log, and check or replace its disk."

      - alert: TercetCertificateExpires
        expr: tercet_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.use }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          action: "Replace its files. No restart is needed."
