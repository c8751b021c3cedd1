#!/usr/bin/python3
"""Two replacements that reach only two sources must not hold up the replacement of a third server.

usage: two_stuck_receivers.py BINARY [--control]
--control cuts the two off entirely.
"""
import re

from harness import *


def check_replacement():
    cluster = RebootableCluster(gateway_count=0)
    cluster.import_zone(make_zone_text(records="".join(f"h{index} A 10.0.0.1\n" for index in range(1000))))
    stuck = [cluster.provision_server("replace", 1), cluster.provision_server("replace", 3)]
    cluster.set_blocked_links(list_links(stuck, [1, 2, 3, 4, 5] if IS_CONTROL else [3, 4, 5]))
    cluster.start(*stuck)
    time.sleep(10)
    cluster.start(cluster.provision_server("replace", 2))
    removal = cluster.run_command("node", "remove", 2, "--timeout", "120s", timeout=180)
    if removal.returncode == 0:
        return []
    # The shards that have a stuck server as their learner remain because of N286.
    # The error has no count if the timeout interrupts a read of the catalog, so the last line of the progress counts too.
    shard_counts = re.findall(r"(\d+) shards? left", removal.stderr)
    require(shard_counts and "--timeout 2m0s expired" in removal.stderr, removal.stderr)
    return [f"still draining, with {shard_counts[-1]} shards left"] if int(shard_counts[-1]) > 60 else []


run_check(check_replacement)
