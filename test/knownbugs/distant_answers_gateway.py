#!/usr/bin/python3
"""docs/operations.md: the promise of 200 ms "needs every pair of sites within about 180 ms". No faults.

usage: distant_answers_gateway.py BINARY [ROUND_TRIP_MILLISECONDS]

Measures each kind of answer through a gateway, with a round trip of 120 ms (the default) between all processes.
"""
from harness import *

ROUND_TRIP = int(sys.argv[2]) if len(sys.argv) > 2 else 120
QUESTIONS = {"address": f"www.{ZONE}", "CNAME": f"alias.{ZONE}", "two CNAMEs": f"second.{ZONE}", "referral with sibling glue": f"child.{ZONE}",
             "address beside an apex wildcard": "www.wild.", "apex wildcard": "absent.wild."}


def check_latency():
    cluster = RebootableCluster()
    cluster.import_zone(make_zone_text(records="www A 192.0.2.7\nalias CNAME www\nsecond CNAME alias\nchild NS ns.host\nhost NS ns.host\nns.host A 192.0.2.9\n"))
    cluster.import_zone(make_zone_text("wild.", records="www A 192.0.2.7\n* A 192.0.2.8\n"))
    cluster.set_delay(ROUND_TRIP / 2)
    time.sleep(8)
    violations = []
    for kind, name in QUESTIONS.items():
        measure_lookups(GATEWAY, [name], 50, 1)
        log(f"{kind}: p99 {(p99 := get_p99(measure_lookups(GATEWAY, [name], 100, 3))):.0f} ms")
        violations += [f"{kind}: p99 {p99:.0f} ms"] * (p99 > 200)
    log("problems in status:", cluster.get_status().get("problems"))
    return violations


run_check(check_latency)
