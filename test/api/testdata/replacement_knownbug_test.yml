# Input for `promtool test rules`. Server 11 replaces server 6 after 10 minutes, and five servers serve throughout.
rule_files: [../../../packaging/prometheus/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'stripedns_cluster_cell_servers{instance="1",cell="a"}', values: 5x120}
      - {series: 'stripedns_cell_info{instance="6",cell="a",group="[6 7 8 9 10]"}', values: 1x19 stale}
      - {series: 'stripedns_cell_info{instance="7",cell="a",group="[6 7 8 9 10]"}', values: 1x19 stale}
      - {series: 'stripedns_cell_info{instance="8",cell="a",group="[6 7 8 9 10]"}', values: 1x19 stale}
      - {series: 'stripedns_cell_info{instance="9",cell="a",group="[6 7 8 9 10]"}', values: 1x19 stale}
      - {series: 'stripedns_cell_info{instance="10",cell="a",group="[6 7 8 9 10]"}', values: 1x19 stale}
      - {series: 'stripedns_cell_info{instance="7",cell="a",group="[11 7 8 9 10]"}', values: _x20 1x100}
      - {series: 'stripedns_cell_info{instance="8",cell="a",group="[11 7 8 9 10]"}', values: _x20 1x100}
      - {series: 'stripedns_cell_info{instance="9",cell="a",group="[11 7 8 9 10]"}', values: _x20 1x100}
      - {series: 'stripedns_cell_info{instance="10",cell="a",group="[11 7 8 9 10]"}', values: _x20 1x100}
      - {series: 'stripedns_cell_info{instance="11",cell="a",group="[11 7 8 9 10]"}', values: _x20 1x100}
      - {series: 'stripedns_cell_shards{instance="6",state="filling"}', values: 0x19 stale}
      - {series: 'stripedns_cell_shards{instance="7",state="filling"}', values: 0x120}
      - {series: 'stripedns_cell_shards{instance="8",state="filling"}', values: 0x120}
      - {series: 'stripedns_cell_shards{instance="9",state="filling"}', values: 0x120}
      - {series: 'stripedns_cell_shards{instance="10",state="filling"}', values: 0x120}
      - {series: 'stripedns_cell_shards{instance="11",state="filling"}', values: _x20 0x100}
    promql_expr_test:
      - {expr: 'ALERTS{cell="a"}', eval_time: 9m, exp_samples: []}
      - {expr: 'ALERTS{cell="a"}', eval_time: 60m, exp_samples: []}
