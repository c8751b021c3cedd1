# The monthly figures of a registry, for each zone. docs/monitoring.md explains them. Keep the samples for at least 62 days.
groups:
  # Each sample is the increase of one minute, with the month in UTC as a label such as 202701.
  - name: stripedns-report-minutes
    interval: 1m
    rules:
      - record: month:stripedns_calendar:info
        expr: count_values("month", 100 * year() + month())
      - record: zone:stripedns_queries_received:increase1m
        expr: >-
          sum by (zone, transport, family) (60 * rate(stripedns_dns_zone_requests_total[5m]))
          * on () group_left (month) month:stripedns_calendar:info
      - record: zone:stripedns_queries_responded:increase1m
        expr: >-
          sum by (zone, transport, family, rcode) (60 * rate(stripedns_dns_zone_responses_total[5m]))
          * on () group_left (month) month:stripedns_calendar:info
      # Specification 10 of the Registry Agreement allows 500 ms over UDP and 1,500 ms over TCP, for 95% of the queries.
      - record: zone:stripedns_answers_in_time:increase1m
        expr: >-
          sum by (zone, transport) (
            60 * rate(stripedns_dns_zone_response_duration_seconds_bucket{le="0.5",transport="udp"}[5m])
            or 60 * rate(stripedns_dns_zone_response_duration_seconds_bucket{le="1.5",transport!="udp"}[5m]))
          * on () group_left (month) month:stripedns_calendar:info
  # These cover the current month so far, and the whole previous one. TCP includes TLS.
  - name: stripedns-report-months
    interval: 4m
    rules:
      - record: month:stripedns_reported:info
        expr: >-
          count_values("month", 100 * year() + month())
          or count_values("month", 100 * year(time() - 86400 * day_of_month()) + month(time() - 86400 * day_of_month()))
      # The four DNS fields of the activity report of specification 3.
      - record: zone_month:stripedns_dns_udp_queries_received:total
        expr: >-
          round(sum by (zone, month) (sum_over_time(zone:stripedns_queries_received:increase1m{transport="udp"}[62d])))
          and on (month) month:stripedns_reported:info
      - record: zone_month:stripedns_dns_tcp_queries_received:total
        expr: >-
          round(sum by (zone, month) (sum_over_time(zone:stripedns_queries_received:increase1m{transport!="udp"}[62d])))
          and on (month) month:stripedns_reported:info
      - record: zone_month:stripedns_dns_udp_queries_responded:total
        expr: >-
          round(sum by (zone, month) (sum_over_time(zone:stripedns_queries_responded:increase1m{transport="udp"}[62d])))
          and on (month) month:stripedns_reported:info
      - record: zone_month:stripedns_dns_tcp_queries_responded:total
        expr: >-
          round(sum by (zone, month) (sum_over_time(zone:stripedns_queries_responded:increase1m{transport!="udp"}[62d])))
          and on (month) month:stripedns_reported:info
      - record: zone_month:stripedns_dns_udp_answers_in_time:ratio
        expr: >-
          round(sum by (zone, month) (sum_over_time(zone:stripedns_answers_in_time:increase1m{transport="udp"}[62d])))
          / (zone_month:stripedns_dns_udp_queries_received:total > 0)
      - record: zone_month:stripedns_dns_tcp_answers_in_time:ratio
        expr: >-
          round(sum by (zone, month) (sum_over_time(zone:stripedns_answers_in_time:increase1m{transport!="udp"}[62d])))
          / (zone_month:stripedns_dns_tcp_queries_received:total > 0)
