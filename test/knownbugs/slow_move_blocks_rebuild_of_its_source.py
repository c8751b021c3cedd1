#!/usr/bin/python3
"""A replacement server receives its shards over a slow link. The replaced member is down for 5 s and restarts on an empty
disk. Two other members then restart on an empty disk, 10 s apart.
Each must be rebuilt before the next, so that every name keeps its answer.

usage: slow_move_blocks_rebuild_of_its_source.py BINARY [--control]
The control has the same failures, but no replacement. Requires the tbf queueing discipline.
"""
from harness import *

NAME_COUNT = 100000


def check_rebuild():
    cluster = RebootableCluster(10, 0, inventory_header="planned_servers = 10\n")
    cluster.import_zone(make_zone_text(records="".join(f'name{index} TXT' + f' "{os.urandom(125).hex()}"' * 8 + "\n" for index in range(NAME_COUNT))))
    group, _ = find_data_group(cluster)
    if "--control" not in sys.argv:
        receiver = cluster.provision_server("replace", group[0])
        run_shell(f"tc qdisc add dev v{receiver} root tbf rate 8mbit burst 32k latency 20ms")
        cluster.start(receiver)
        require(wait_until(lambda: "msg=rebuilding" in cluster.read_log(receiver), 30, 0.002), "no move began within 30 s")
    time.sleep(3)
    for node in group[:3]:
        cluster.kill(node)
        cluster.erase_data(node)
        time.sleep(5 if node == group[0] else 0)
        cluster.start(node)
        time.sleep(10)
        shards = json.loads(cluster.run_command("status", "--json").stdout)["unhealthy_shards"] or []
        log(f"10 s after server {node} restarted:", [(shard["shard"], shard["missing"], shard.get("learner")) for shard in shards])
    if "--control" not in sys.argv:
        run_shell(f"tc qdisc del dev v{receiver} root")
    count_unavailable = lambda: json.loads(cluster.run_command("status", "--json").stdout)["unavailable_count"]
    if wait_until(lambda: count_unavailable() == 0, 10, 1):
        return []
    cluster.log_command("shard", "recover")
    return [f"{count_unavailable()} shards have lost their quorum of disks after three failures that were at least 10 s apart"]


run_check(check_rebuild)
