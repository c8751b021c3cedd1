#!/usr/bin/python3
"""Updates and transfers must work with a round trip of 250 ms between sites. No faults.

usage: slow_operations_across_sites.py BINARY wildcard|transfer

wildcard  One PATCH through the gateway adds the first wildcard of each of 4 zones.
transfer  While updates arrive, each of 6 full transfers must begin within the 5 s for which Knot DNS waits.
"""
from harness import *

ROUND_TRIP_MILLISECONDS, ZONE_COUNT, TRANSFER_COUNT, KNOT_TIMEOUT_SECONDS = 250, 4, 6, 5


def check_wildcards(cluster):
    violations = []
    for index in range(ZONE_COUNT):
        zone = f"zone{index}."
        path, patch = f"{ZONES_PATH}/{zone}", make_patch(f"*.{zone}", "A", "192.0.2.3")
        status = cluster.send_http(GATEWAY, "PATCH", path, cluster.description["api_token"], patch)[0]
        require(status in (204, 503), f"status {status}, expected 204 or 503")
        violations += [f"the wildcard of {zone} got status 503"] * (status == 503)
    return violations


def check_transfers(cluster):
    def send_updates():
        for index in range(1000):
            cluster.set_addresses(1, {f"host{index}.{ZONE}": "192.0.2.2"})

    threading.Thread(target=send_updates, daemon=True).start()
    time.sleep(3)
    violations = []
    for _ in range(TRANSFER_COUNT):
        start = time.monotonic()
        dns.query.tcp(dns.message.make_query(ZONE, "AXFR"), get_address(GATEWAY), port=DNS_PORT, timeout=30)
        log(f"first message after {(duration := time.monotonic() - start):.1f} s")
        violations += [f"first message after {duration:.1f} s"] * (duration > KNOT_TIMEOUT_SECONDS)
    return violations


def check_operations():
    cluster = Cluster(binary=sys.argv[1])
    for origin in [ZONE] + [f"zone{index}." for index in range(ZONE_COUNT)]:
        cluster.import_zone(make_zone_text(origin))
    cluster.require_command("zone", "access", ZONE, "--unsigned-transfer-from", "10.99.0.0/24")
    # After the restart, no process has seen a rise of the round trip.
    nodes = list(cluster.processes)
    cluster.terminate(*nodes)
    cluster.set_delay(ROUND_TRIP_MILLISECONDS / 2)
    cluster.start(*nodes)
    time.sleep(25)
    cluster.require_healthy()
    return {"wildcard": check_wildcards, "transfer": check_transfers}[sys.argv[2]](cluster)


run_check(check_operations)
