#!/usr/bin/python3
"""Three members of the metadata group are down, and `node replace --accept-data-loss` replaces one. The other two return, and a zone
is imported. The import must fail, or the zone must survive.

usage: late_replacement_discards_commands.py BINARY [started|restart] [--control]
  started  The new server has run for 25 s when the two members return. The bug shows in about half of the runs.
  restart  The new server's first start reaches no peer. It is stopped, and starts again with a working network after the import.
The control of `started` restarts the new server after 7 s, which skips its check of the metadata group. That of `restart` omits the first start.
"""
from harness import *


def check_replacement():
    mode = get_mode("started")
    cluster = RebootableCluster(10, 0, inventory_header="planned_servers = 10\n")
    cluster.import_zone(make_zone_text())
    group = cluster.get_status()["metadata_group"]
    front_end = next(node for node in cluster.servers if node not in group)
    gone, returning = group[4], group[2:4]
    cluster.kill(gone, *returning)
    replacement = cluster.provision_server("replace", gone, "--accept-data-loss")
    if mode == "restart" and not IS_CONTROL:
        cluster.set_blocked_links(list_links([replacement], cluster.servers))
        cluster.start(replacement)
        time.sleep(8)
        cluster.terminate(replacement)
        cluster.set_blocked_links([])
    elif mode == "started":
        cluster.start(replacement)
        if IS_CONTROL:
            time.sleep(7)
            cluster.kill(replacement)
            cluster.start(replacement)
        time.sleep(25)
        log("catalog versions:", {node: int(read_metrics(cluster, node)["catalog_version"]) for node in cluster.processes})
    cluster.start(*returning)
    # The import is repeated until the metadata group has a quorum, as an automated client does.
    for _ in range(10):
        result = cluster.log_command("zone", "import", "-", input_text=make_zone_text("later.test."))
        if result.returncode == 0:
            break
        if "shard recover" in result.stderr and "lost part" in result.stderr:
            return []
    require(result.returncode == 0, "10 imports failed")
    log("after the import:", {node: send_query(node, "ns.later.test.").rcode for node in cluster.processes})
    if mode != "started":
        cluster.start(replacement)
    time.sleep(12)
    log("exited:", cluster.list_exited(), cluster.read_log(replacement)[-500:])
    rcodes = {node: send_query(node, "ns.later.test.").rcode for node in cluster.processes if node != replacement}
    log("ns.later.test.:", rcodes)
    if set(rcodes.values()) == {"NOERROR"}:
        return []
    cluster.log_command("shard", "recover", "--accept-data-loss")
    cluster.log_command("zone", "list")
    return [f"an acknowledged import gets {send_query(front_end, 'ns.later.test.').rcode} after the start of the replacement, also after shard recover"]


run_check(check_replacement)
