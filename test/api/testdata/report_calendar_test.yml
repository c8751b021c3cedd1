# The rules run once a day here, and there is one query a minute. A month's figure is therefore its number of days.
# The first evaluation, on 1 January 1970, has no rate yet.
rule_files: [../../../packaging/prometheus/report.yml]
evaluation_interval: 1d
group_eval_order: [stripedns-report-minutes, stripedns-report-months]
tests:
  - interval: 2m
    input_series:
      - {series: 'stripedns_dns_zone_requests_total{zone="example.",transport="udp",family="ipv4"}', values: 0+2x175000}
    promql_expr_test:
      # On 1 March, January is still within the range of the sum, but is no longer reported.
      - expr: sum by (month) (zone_month:stripedns_dns_udp_queries_received:total)
        eval_time: 59d
        exp_samples: [{labels: '{month="197002"}', value: 28}, {labels: '{month="197003"}', value: 1}]
      # 31 August ends the two longest months in a row.
      - expr: sum by (month) (zone_month:stripedns_dns_udp_queries_received:total)
        eval_time: 242d
        exp_samples: [{labels: '{month="197007"}', value: 31}, {labels: '{month="197008"}', value: 31}]
