# The series start on 1 January 1970. They count for 100 minutes, between two idle periods.
rule_files: [../../../packaging/prometheus/report.yml]
evaluation_interval: 1m
group_eval_order: [stripedns-report-minutes, stripedns-report-months]
tests:
  - interval: 1m
    input_series:
      - {series: 'stripedns_dns_zone_requests_total{instance="a",zone="example.",transport="udp",family="ipv4"}', values: 0x9 0+1000x100 100000x20}
      # Server b restarts after 50 minutes.
      - {series: 'stripedns_dns_zone_requests_total{instance="b",zone="example.",transport="udp",family="ipv6"}', values: 5000x9 5000+200x50 0+200x50 10000x20}
      - {series: 'stripedns_dns_zone_requests_total{instance="a",zone="example.",transport="tcp",family="ipv4"}', values: 0x9 0+30x100 3000x20}
      - {series: 'stripedns_dns_zone_requests_total{instance="a",zone="example.",transport="tls",family="ipv4"}', values: 0x9 0+10x100 1000x20}
      - {series: 'stripedns_dns_zone_requests_total{instance="a",zone="test.",transport="udp",family="ipv4"}', values: 0x9 0+1x100 100x20}
      - {series: 'stripedns_dns_zone_responses_total{zone="example.",transport="udp",family="ipv4",rcode="NOERROR"}', values: 0x9 0+990x100 99000x20}
      - {series: 'stripedns_dns_zone_responses_total{zone="example.",transport="udp",family="ipv4",rcode="SERVFAIL"}', values: 0x9 0+10x100 1000x20}
      - {series: 'stripedns_dns_zone_responses_total{zone="example.",transport="tcp",family="ipv4",rcode="NOERROR"}', values: 0x9 0+30x100 3000x20}
      - {series: 'stripedns_dns_zone_responses_total{zone="example.",transport="tls",family="ipv4",rcode="NXDOMAIN"}', values: 0x9 0+10x100 1000x20}
      - {series: 'stripedns_dns_zone_response_duration_seconds_bucket{zone="example.",transport="udp",le="0.5"}', values: 0x9 0+960x100 96000x20}
      - {series: 'stripedns_dns_zone_response_duration_seconds_bucket{zone="test.",transport="udp",le="0.5"}', values: 0x130}
      - {series: 'stripedns_dns_zone_response_duration_seconds_bucket{zone="example.",transport="udp",le="1.5"}', values: 0x9 0+990x100 99000x20}
      - {series: 'stripedns_dns_zone_response_duration_seconds_bucket{zone="example.",transport="tcp",le="0.5"}', values: 0x9 0+1x100 100x20}
      - {series: 'stripedns_dns_zone_response_duration_seconds_bucket{zone="example.",transport="tcp",le="1.5"}', values: 0x9 0+20x100 2000x20}
      - {series: 'stripedns_dns_zone_response_duration_seconds_bucket{zone="example.",transport="tls",le="1.5"}', values: 0x9 0+10x100 1000x20}
    promql_expr_test:
      - expr: '{__name__=~"zone_month:.*"}'
        eval_time: 128m
        exp_samples:
          - {labels: 'zone_month:stripedns_dns_udp_queries_received:total{zone="example.",month="197001"}', value: 120000}
          - {labels: 'zone_month:stripedns_dns_udp_queries_received:total{zone="test.",month="197001"}', value: 100}
          - {labels: 'zone_month:stripedns_dns_udp_queries_responded:total{zone="example.",month="197001"}', value: 100000}
          - {labels: 'zone_month:stripedns_dns_tcp_queries_received:total{zone="example.",month="197001"}', value: 4000}
          - {labels: 'zone_month:stripedns_dns_tcp_queries_responded:total{zone="example.",month="197001"}', value: 4000}
          - {labels: 'zone_month:stripedns_dns_udp_answers_in_time:ratio{zone="example.",month="197001"}', value: 0.8}
          - {labels: 'zone_month:stripedns_dns_udp_answers_in_time:ratio{zone="test.",month="197001"}', value: 0}
          - {labels: 'zone_month:stripedns_dns_tcp_answers_in_time:ratio{zone="example.",month="197001"}', value: 0.75}
