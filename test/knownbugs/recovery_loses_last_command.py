#!/usr/bin/python3
"""`shard recover` must not lose a command that two intact disks of the metadata group hold.

usage: recovery_loses_last_command.py BINARY [--control]
Every process is killed just after two commands, and three disks of the metadata group are lost. --control waits 1 s before the kill.
"""
from harness import *


def check_recovery():
    cluster = Cluster(server_count=10, gateway_count=0, inventory_header="planned_servers = 10\n")
    data_nodes, metadata_nodes = find_data_group(cluster)[0], cluster.get_groups()[0]
    names = [f"name{index}.{ZONE}" for index in range(40)]
    make_text = lambda address: make_zone_text(records="".join(f"{name} A {address}\n" for name in names))
    cluster.import_zone(make_text("192.0.2.10"))
    time.sleep(3)
    cluster.import_zone(make_text("192.0.2.20"), "--replace")
    cluster.require_command("key", "create", "fresh.")
    time.sleep(IS_CONTROL)
    cluster.kill(*data_nodes, *metadata_nodes)
    cluster.erase_data(*metadata_nodes[:3])
    cluster.start(*data_nodes, *metadata_nodes)
    time.sleep(4)
    cluster.log_command("shard", "recover", "--accept-data-loss")
    time.sleep(2)
    responses = [send_query(data_nodes[0], name) for name in names]
    is_reverted = any(response.rcode == "NXDOMAIN" or response.records == ["192.0.2.10"] for response in responses)
    return ["the replacement is lost"] * is_reverted + ["the new key is lost"] * ("fresh" not in cluster.require_command("key", "list"))


run_check(check_recovery)
