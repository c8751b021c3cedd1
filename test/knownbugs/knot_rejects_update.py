#!/usr/bin/python3
"""No accepted update may stop a Knot DNS secondary from following the zone.

usage: knot_rejects_update.py BINARY [--control]

The update adds a DNAME record at the apex, above the hosts of the zone. --control adds it at an unused name.
"""
from harness import *

CASES = [("@", "DNAME", "example.net.")]


def check_secondary():
    cluster, violations = create_cluster(), []
    cluster.import_zone(make_zone_text(refresh=2, records="host.lab A 192.0.2.2\nalias CNAME ns\n").replace("86400", "10"))
    start_secondaries(cluster, [KNOT])
    for index, (name, record_type, data) in enumerate(CASES):
        name = f"unused{index}" if IS_CONTROL else name
        update = cluster.make_update()
        update.add(name, 300, record_type, data)
        rcodes = send_wire(GATEWAY, update.to_wire()), cluster.set_addresses(GATEWAY, {f"later{index}": "192.0.2.3"})
        if rcodes[1] != "NOERROR":
            raise RuntimeError(f"the later update got {rcodes[1]}")
        if not wait_until(lambda: send_query(KNOT, f"later{index}.{ZONE}").records, 20):
            violations.append(f"after {name} {record_type} ({rcodes[0]}), Knot answers {send_query(KNOT, ZONE, 'SOA').rcode} for the apex")
            log([line for line in cluster.read_log(KNOT).splitlines() if "check," in line][-1:])
        update = cluster.make_update()
        update.delete(name, record_type)
        send_wire(GATEWAY, update.to_wire())
        if not wait_until(lambda: send_query(KNOT, f"later{index}.{ZONE}").records, 20):
            raise RuntimeError("Knot did not recover within 20 s of the deletion")
    return violations


run_check(check_secondary)
