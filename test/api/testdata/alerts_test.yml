# Input for `promtool test rules`. Every series is normal for 20 minutes, and then abnormal for 20.
rule_files: [../../../packaging/prometheus/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'up{job="stripedns"}', values: 1x40 0x40}
      - {series: stripedns_shard_groups_at_risk, values: 0x40 3x40}
      - {series: stripedns_shard_replicas_without_leader, values: 0x40 3x40}
      - {series: stripedns_rebuild_backlog_shards, values: 0x40 3x40}
      - {series: stripedns_disk_pressure, values: 0x40 1x40}
      - {series: stripedns_repaired_records_total, values: 0x40 1x40}
      - {series: stripedns_peer_certificate_expiry_timestamp_seconds, values: 2593500x80}
      - {series: stripedns_cluster_shards, values: 2x80}
      - {series: 'stripedns_shard_serving{shard="0"}', values: 5x40 2x40}
      - {series: 'stripedns_shard_serving{shard="1"}', values: 5x40 3x40}
      - {series: 'stripedns_shard_serving{shard="2"}', values: 5x40 stale}
      - {series: stripedns_quorum_lookups_total, values: 0+30000x80}
      - {series: stripedns_parity_decodes_total, values: 0+27000x80}
      - {series: stripedns_quorum_failures_total, values: 0x40 0+300x40}
      - {series: stripedns_hedges_total, values: 0+300x40 12000+9000x40}
      - {series: stripedns_member_shed_datagrams_total, values: 0x40 0+3000x40}
      - {series: stripedns_dns_shed_total, values: 0x80}
      - {series: stripedns_dns_ordinary_queries_total, values: 0+30000x80}
      - {series: stripedns_dns_ordinary_failures_total, values: 0x40 0+300x40}
      - {series: 'stripedns_dns_dropped_total{reason="flood"}', values: 0x40 0+3000x40}
      - {series: 'stripedns_dns_dropped_total{reason="expired"}', values: 0x80}
      - {series: 'stripedns_dns_dropped_total{reason="not_request"}', values: 0+3000x80}
      - {series: 'stripedns_dns_responses_total{rcode="NOERROR"}', values: 0+30000x80}
      - {series: 'stripedns_dns_responses_total{rcode="SERVFAIL"}', values: 0x40 0+300x40}
      - {series: 'stripedns_dns_responses_total{rcode="REFUSED"}', values: 0+300x40 12000+30000x40}
      - {series: 'stripedns_dns_lookup_duration_seconds_bucket{le="0.2"}', values: 0+30000x40 1200000+20000x39}
      - {series: 'stripedns_dns_lookup_duration_seconds_bucket{le="0.0192"}', values: 0x80}
      - {series: 'stripedns_process_info{site="paris"}', values: 1x80}
      - {series: 'stripedns_dns_lookup_duration_seconds_bucket{le="0.2048"}', values: 0+30000x40 1200000+20000x39}
      - {series: 'stripedns_dns_lookup_duration_seconds_bucket{le="+Inf"}', values: 0+30000x80}
      - {series: 'stripedns_dns_updates_total{rcode="NOERROR"}', values: 0+300x80}
      - {series: 'stripedns_dns_updates_total{rcode="SERVFAIL"}', values: 0x40 0+30x40}
      - {series: 'stripedns_http_responses_total{code="503"}', values: 0x40 0+1x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 39m
        exp_samples: [{value: 21}]
  # Ordinary queries are dropped beside a flood, while every response is NOERROR.
  - interval: 30s
    input_series:
      - {series: 'stripedns_dns_responses_total{rcode="NOERROR"}', values: 0+820x10}
      - {series: 'stripedns_dns_responses_total{rcode="SERVFAIL"}', values: 0x10}
      - {series: stripedns_dns_ordinary_queries_total, values: 0+1000x10}
      - {series: stripedns_dns_ordinary_failures_total, values: 0+180x10}
      - {series: 'stripedns_dns_dropped_total{reason="flood"}', values: 0+9000x10}
    alert_rule_test:
      - alertname: StripednsLookupFailures
        eval_time: 4m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "18% of the ordinary queries get no response, SERVFAIL, or TC from a limit."}}]
  # A zone is overdue from minute 20 to minute 30. The catalog of process b is outdated throughout, and proves nothing.
  - interval: 1m
    input_series:
      - {series: 'stripedns_dnssec_overdue_zones{instance="a"}', values: 0x19 1x10 0x9}
      - {series: 'stripedns_dnssec_overdue_zones{instance="b"}', values: 1x40}
      - {series: 'stripedns_dnssec_signature_expiry_timestamp_seconds{instance="a"}', values: 433500x30 1000000x9}
      - {series: 'stripedns_dnssec_signature_expiry_timestamp_seconds{instance="b"}', values: 60x40}
    alert_rule_test:
      - {alertname: StripednsSignaturesExpiring, eval_time: 19m, exp_alerts: []}
      - alertname: StripednsSignaturesExpiring
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "DNSSEC signatures are not being renewed, and the first expires in 5d 0h 0m 0s: run status."}
      - {alertname: StripednsSignaturesExpiring, eval_time: 35m, exp_alerts: []}
  # Only server a holds the recovered shard and leads the catalog shard. Both problems last from minute 5 to minute 10.
  - interval: 1m
    input_series:
      - {series: 'stripedns_damaged_zones{instance="a"}', values: 0x4 2x5 0x5}
      - {series: 'stripedns_damaged_zones{instance="b"}', values: 0x15}
      - {series: 'stripedns_invalid_zones{instance="a"}', values: 0x4 3x5 0x5}
      - {series: 'stripedns_invalid_zones{instance="b"}', values: 0x15}
    alert_rule_test:
      - alertname: StripednsZonesDamaged
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 zones may have lost names in a recovery: restore them, or run shard accept-loss."}
      - alertname: StripednsInvalidRecords
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "3 zones have records that a secondary may reject: status lists them."}
      - {alertname: StripednsZonesDamaged, eval_time: 13m, exp_alerts: []}
      - {alertname: StripednsInvalidRecords, eval_time: 13m, exp_alerts: []}
  # In cell "a" one member of a group stops and one fills. The only scraped server of cell "b" stops. Cell "c" is removed.
  - interval: 30s
    input_series:
      - {series: 'stripedns_cell_info{instance="1",cell="a",group="[1 2 3 4 5]"}', values: 1x40}
      - {series: 'stripedns_cell_info{instance="2",cell="a",group="[1 2 3 4 5]"}', values: 1x40}
      - {series: 'stripedns_cell_info{instance="3",cell="a",group="[1 2 3 4 5]"}', values: 1x40}
      - {series: 'stripedns_cell_info{instance="4",cell="a",group="[1 2 3 4 5]"}', values: 1x40}
      - {series: 'stripedns_cell_info{instance="6",cell="b",group="[6 7 8 9 10]"}', values: 1x2 stale}
      - {series: 'stripedns_cell_info{instance="11",cell="c",group="[11 12 13 14 15]"}', values: 1x2 stale}
      - {series: 'stripedns_cluster_cell_servers{instance="1",cell="a"}', values: 5x40}
      - {series: 'stripedns_cluster_cell_servers{instance="1",cell="b"}', values: 5x40}
      - {series: 'stripedns_cluster_cell_servers{instance="1",cell="c"}', values: 5x2 stale}
      - {series: 'stripedns_cell_shards{instance="1",state="filling"}', values: 0x40}
      - {series: 'stripedns_cell_shards{instance="1",state="serving"}', values: 9x40}
      - {series: 'stripedns_cell_shards{instance="2",state="filling"}', values: 0x40}
      - {series: 'stripedns_cell_shards{instance="3",state="filling"}', values: 0x40}
      - {series: 'stripedns_cell_shards{instance="4",state="filling"}', values: 0x20 1x19}
      - {series: 'stripedns_cell_lag_seconds{instance="1"}', values: 0x20 3x19}
      - {series: 'stripedns_cell_reads_total{instance="1"}', values: 0+1000x40}
      - {series: 'stripedns_cell_pending_reads_total{instance="1"}', values: 0+140x20 3100+300x19}
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS)
        eval_time: 9m
        exp_samples: [{labels: '{alertname="StripednsCellGroupUnavailable",cell="b"}', value: 1}]
      - expr: count by (alertname) (ALERTS{cell="a",alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="StripednsCellGroupAtRisk"}', value: 1}
          - {labels: '{alertname="StripednsCellLagging"}', value: 1}
          - {labels: '{alertname="StripednsCellPendingReads"}', value: 1}
  # A cell avoids one server of the core for its quorum, and after 10 minutes another for its clock.
  - interval: 30s
    input_series:
      - {series: 'stripedns_cell_core_links_avoided{instance="1",reason="quorum"}', values: 1x40}
      - {series: 'stripedns_cell_core_links_avoided{instance="1",reason="clock"}', values: 0x20 1x19}
    promql_expr_test:
      - expr: count(ALERTS{alertname="StripednsCoreClockWrong"})
        eval_time: 9m
        exp_samples: []
      - expr: count(ALERTS{alertname="StripednsCoreClockWrong",alertstate="firing"})
        eval_time: 19m
        exp_samples: [{labels: '{}', value: 1}]
