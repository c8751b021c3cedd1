#!/usr/bin/python3
"""The servers are 100 ms apart. A member with a slow link restarts on an empty disk, and 5 s later a member with a fast link does.
The latter must displace the slow learner, so that a third disk loss 20 s later destroys no shard.

usage: slow_learner_blocks_distant_rebuild.py BINARY [--control]
The control has no delay between the servers. Requires the tbf queueing discipline.
"""
from harness import *

NAME_COUNT = 50000
ROUND_TRIP_MS, SLOW_RATE = int(os.environ.get("ROUND_TRIP_MS", 100)), os.environ.get("SLOW_RATE", "20mbit")


def list_missing_shards(cluster, node):
    shards = json.loads(cluster.run_command("status", "--json").stdout)["unhealthy_shards"] or []
    return [shard["shard"] for shard in shards if node in shard["missing"]]


def time_rebuild(cluster, node, timeout):
    """Restarts node on an empty disk. Returns the seconds until it is a member of every shard, or None after timeout."""
    cluster.kill(node)
    cluster.erase_data(node)
    cluster.start(node)
    start = time.monotonic()
    time.sleep(2)
    return wait_until(lambda: not list_missing_shards(cluster, node) and round(time.monotonic() - start, 1), timeout - 2, 0.3)


def check_rebuild():
    cluster = RebootableCluster(5, 0, inventory_header="planned_servers = 10\n")
    cluster.import_zone(make_zone_text(records="".join(f'name{index} TXT' + f' "{os.urandom(125).hex()}"' * 8 + "\n" for index in range(NAME_COUNT))))
    if not IS_CONTROL:
        cluster.set_delay(ROUND_TRIP_MS / 2)
        run_shell("ip link set delay0 mtu 9000")
    for node in cluster.servers:
        run_shell(f"ip link set v{node} mtu 9000 && ip -n n{node} link set eth0 mtu 9000")
    time.sleep(5)
    slow_node, fast_node, third_node = 1, 2, 3
    duration = time_rebuild(cluster, fast_node, 30)
    log(f"server {fast_node} alone is rebuilt in {duration} s")
    require(duration and duration < 15, "the rebuild over the fast link is too slow")
    cluster.require_healthy()
    run_shell(f"tc qdisc add dev v{slow_node} root tbf rate {SLOW_RATE} burst 32k latency 100ms")
    require(time_rebuild(cluster, slow_node, 5) is None, "the rebuild over the slow link is too fast")
    log(f"server {fast_node} beside the slow learner is rebuilt in {time_rebuild(cluster, fast_node, 20)} s")
    log("missing shards:", {node: list_missing_shards(cluster, node) for node in (slow_node, fast_node)},
        "displacements:", sum(cluster.read_log(node).count("removing a slow learner") for node in cluster.servers))
    cluster.kill(third_node)
    cluster.erase_data(third_node)
    cluster.start(third_node)
    time.sleep(4)
    run_shell(f"tc qdisc del dev v{slow_node} root")
    count_unavailable = lambda: json.loads(cluster.run_command("status", "--json").stdout)["unavailable_count"]
    if wait_until(lambda: count_unavailable() == 0, 10, 1):
        return []
    cluster.log_command("shard", "recover")
    return [f"{count_unavailable()} shards have lost their quorum of disks, although server {fast_node} needs {duration} s and had 20 s"]


run_check(check_rebuild)
