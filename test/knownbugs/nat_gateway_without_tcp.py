#!/usr/bin/python3
"""A gateway behind NAT must answer small lookups in time while it reaches two of five servers only by UDP.

usage: nat_gateway_without_tcp.py BINARY [tcp|kill] [--control]
tcp: the gateway starts while its TCP packets to two servers are dropped. kill: two servers are killed instead. --control leaves the NAT out.
"""
from harness import *

NAT_RULES = "table ip nat {\nchain post {\ntype nat hook postrouting priority 100;\nip saddr 10.99.0.101 ip daddr != 10.99.0.254 snat to 10.99.0.201\n}\n}\n"


def check_lookups():
    cluster = Cluster(inventory_header=SMALL_INVENTORY)
    names = [f"n{index}.{ZONE}" for index in range(300)]
    cluster.import_zone(make_zone_text(records="".join(f'{name} A 192.0.2.1\n{name} TXT "{"x" * 100}"\n' for name in names)))
    cluster.kill(GATEWAY)
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=NAT_RULES)
    if get_mode("tcp") == "tcp":
        cluster.set_blocked_links([], f"ip saddr 10.99.0.101 ip daddr {{10.99.0.3, 10.99.0.4}} tcp dport {PEER_PORT} drop")
    else:
        cluster.kill(3, 4)
    cluster.start(GATEWAY)
    require(wait_until(lambda: get_serial(GATEWAY), 10), "the gateway did not start")
    violations = []
    for rate in (2000, 20000, 20000):
        samples = measure_lookups(GATEWAY, names, rate, 3)
        failure_count = sum(latency == float("inf") for *_, latency in samples)
        log(f"{rate} queries a second: {failure_count} of {len(samples)} failed, p99 {get_p99(samples):.0f} ms")
        if get_p99(samples) > 200:
            violations.append(f"p99 is {get_p99(samples):.0f} ms at {rate} queries a second, and {failure_count} lookups failed")
    log({name: value for name, value in read_metrics(cluster, GATEWAY).items() if value and ("read" in name or "stream" in name)})
    return violations


run_check(check_lookups)
