# Alert rules for a stripedns cluster that is scraped as the job "stripedns". docs/monitoring.md
# describes each alert. With several clusters in one Prometheus, add their label to each aggregation.
groups:
  - name: stripedns-availability
    rules:
      - alert: StripednsProcessDown
        expr: up{job="stripedns"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      # Names are spread over the shards by a hash, so a share of the shards is the same share of the names.
      # A shard whose members are all down has no series, so the rule counts the available ones.
      - alert: StripednsNamesUnavailable
        expr: >-
          1 - (count(sum by (shard) (stripedns_shard_serving{shard!="0"}) >= 3) or vector(0)) / max(stripedns_cluster_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of names are unavailable: their shards have fewer than 3 of 5 members."
      - alert: StripednsNamesAtRisk
        expr: count(sum by (shard) (stripedns_shard_serving{shard!="0"}) == 3) / max(stripedns_cluster_shards)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of names are at risk: their shards have 3 of 5 members."
      - alert: StripednsMetadataUnavailable
        expr: (sum(stripedns_shard_serving{shard="0"}) or 0 * max(stripedns_cluster_shards)) < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The metadata group has {{ $value }} of 5 members, so zones, credentials and servers cannot be changed."
      - alert: StripednsGroupsAtRisk
        expr: sum(stripedns_shard_groups_at_risk) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have a member that is down or behind, or no leader."
      - alert: StripednsGroupsWithoutLeader
        expr: sum(stripedns_shard_replicas_without_leader) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} members of shards know of no leader, so their shards may have lost their quorum."
      - alert: StripednsQuorumFailures
        expr: sum(rate(stripedns_quorum_failures_total[1m])) / sum(rate(stripedns_quorum_lookups_total[1m])) > 0.001
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of reads reach fewer than 3 members."
      - alert: StripednsRebuildBacklog
        expr: stripedns_rebuild_backlog_shards > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still has {{ $value }} shards to rebuild."
      - alert: StripednsDiskSpaceLow
        expr: stripedns_disk_pressure > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is low on disk space: imports are refused first, and then updates that add data."
      - alert: StripednsZonesDamaged
        expr: max(stripedns_damaged_zones) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} zones may have lost names in a recovery: restore them, or run shard accept-loss."
      - alert: StripednsInvalidRecords
        expr: max(stripedns_invalid_zones) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} zones have records that a secondary may reject: status lists them."
      - alert: StripednsCorruptRecords
        expr: increase(stripedns_repaired_records_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} repaired corrupt records: check its disk and memory."
      - alert: StripednsCertificateExpiring
        expr: stripedns_peer_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: StripednsSignaturesExpiring
        expr: max(stripedns_dnssec_signature_expiry_timestamp_seconds) - time() and on() min(stripedns_dnssec_overdue_zones) > 0
        labels: {severity: critical}
        annotations:
          summary: "DNSSEC signatures are not being renewed, and the first expires in {{ $value | humanizeDuration }}: run status."
      - alert: StripednsAdminCertificateExpiring
        expr: max(stripedns_admin_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate in cluster.json expires in {{ $value | humanizeDuration }}: run cert rotate --admin."

  - name: stripedns-cells
    rules:
      # A group whose members are all down has no series, so it counts as 0 for a day, unless its cell is drained or removed.
      - record: stripedns:cell_group_serving_members
        expr: >-
          (sum by (cell, group) (stripedns_cell_info * on (instance) group_left () (sum by (instance) (stripedns_cell_shards{state!="serving"}) == bool 0))
          or 0 * max by (cell, group) (max_over_time(stripedns_cell_info[1d])))
          and on (cell) stripedns_cluster_cell_servers
      - alert: StripednsCellGroupUnavailable
        expr: stripedns:cell_group_serving_members < 3
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "In cell {{ $labels.cell }}, {{ $value }} of the servers {{ $labels.group }} serve: their lookups read the core."
      - alert: StripednsCellGroupAtRisk
        expr: stripedns:cell_group_serving_members == 3
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "In cell {{ $labels.cell }}, 3 of the servers {{ $labels.group }} serve, and survive no further failure."
      - alert: StripednsCellLagging
        expr: max by (cell) (stripedns_cell_lag_seconds * on (instance) group_left (cell) stripedns_cell_info) > 2
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Updated values reach cell {{ $labels.cell }} {{ $value | humanizeDuration }} late."
      - alert: StripednsCellPendingReads
        expr: >-
          sum by (cell) (rate(stripedns_cell_pending_reads_total[1m]) * on (instance) group_left (cell) stripedns_cell_info)
          / sum by (cell) (rate(stripedns_cell_reads_total[1m]) * on (instance) group_left (cell) stripedns_cell_info) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads in cell {{ $labels.cell }} meet a pending key, and take a round trip to the core."
      - alert: StripednsCoreClockWrong
        expr: sum(stripedns_cell_core_links_avoided{reason="clock"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of a server of the core differs from the others by over 10 s, so it may reject TSIG signatures."

  - name: stripedns-lookups
    rules:
      # The queries of a flood are left out. StripednsSheddingQueries reports them.
      - alert: StripednsLookupFailures
        expr: sum(rate(stripedns_dns_ordinary_failures_total[1m])) / sum(rate(stripedns_dns_ordinary_queries_total[1m])) > 0.001
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the ordinary queries get no response, SERVFAIL, or TC from a limit."
      - alert: StripednsRefusedQueries
        expr: sum(rate(stripedns_dns_responses_total{rcode="REFUSED"}[5m])) / sum(rate(stripedns_dns_responses_total[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of responses are REFUSED: a zone may be missing."
      # The thresholds are bounds of the histogram, because a quantile inside a bucket is only an estimate.
      - alert: StripednsLookupLatencyHigh
        expr: >-
          1 - sum by (site) (rate(stripedns_dns_lookup_duration_seconds_bucket{le="0.2"}[1m]) * on (instance) group_left (site) stripedns_process_info)
          / sum by (site) (rate(stripedns_dns_lookup_duration_seconds_bucket{le="+Inf"}[1m]) * on (instance) group_left (site) stripedns_process_info) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the lookups at site {{ $labels.site }} take over 200 ms."
      - alert: StripednsLookupLatencyCritical
        expr: >-
          1 - sum(rate(stripedns_dns_lookup_duration_seconds_bucket{le="0.2048"}[1m]))
          / sum(rate(stripedns_dns_lookup_duration_seconds_bucket{le="+Inf"}[1m])) > 0.01
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of lookups take over 204.8 ms."
      # A healthy cluster decodes from parity too, because it spreads reads over all 5 members.
      - alert: StripednsServingFromParity
        expr: sum(rate(stripedns_parity_decodes_total[1m])) > 0 and sum(stripedns_shard_groups_at_risk) > 0
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "{{ $value | humanize }} values a second are decoded from parity while members are missing."
      - alert: StripednsHedgesHigh
        expr: sum(rate(stripedns_hedges_total[1m])) / sum(rate(stripedns_quorum_lookups_total[1m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Reads need {{ $value | humanize }} hedges each: members are slow or lose packets."
      - alert: StripednsSheddingQueries
        expr: >-
          rate(stripedns_dns_shed_total[1m])
          + sum without (reason) (rate(stripedns_dns_dropped_total{reason=~"expired|flood|rate_limit|receive_buffer"}[1m])) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds {{ $value | humanize }} queries a second."
      - alert: StripednsSheddingReads
        expr: rate(stripedns_member_shed_datagrams_total[1m]) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds {{ $value | humanize }} datagrams of fragment reads a second."

  - name: stripedns-updates
    rules:
      - alert: StripednsUpdateFailures
        expr: sum(rate(stripedns_dns_updates_total{rcode="SERVFAIL"}[5m])) / sum(rate(stripedns_dns_updates_total[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of RFC 2136 updates get SERVFAIL."
      - alert: StripednsAPIFailures
        expr: sum(rate(stripedns_http_responses_total{code="503"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} API requests a second get status 503."

  - name: stripedns-transfers
    rules:
      - alert: StripednsSerialsDelayed
        expr: stripedns_sequencer_delay_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "The sequencer on {{ $labels.instance }} has not completed a round for {{ $value | humanizeDuration }}."
      - alert: StripednsSecondaryFailing
        expr: sum(stripedns_secondary_zones{state!="current"}) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} secondary zones cannot be refreshed from their primary."

      - alert: StripednsSecondaryLagging
        expr: stripedns_downstream_lag_seconds > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Secondary {{ $labels.secondary }} is {{ $value | humanizeDuration }} behind in zone {{ $labels.zone }}."
