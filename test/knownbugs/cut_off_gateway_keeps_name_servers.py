#!/usr/bin/python3
"""A registrar token must not change the address of a name server of the zone, from about a second after its NS record was added.

A gateway cannot reach three members of the apex's group, which keeps its quorum. The token sends permitted requests to that gateway
all the time. The operator adds a name server through a server, and 10 s later the token changes its address.
With --control the gateway reaches every server.
"""
from harness import *


def check():
    cluster = Cluster(server_count=10, inventory_header="planned_servers = 10\n")
    cluster.import_zone(make_zone_text())
    apex_nodes = cluster.locate_name(ZONE)["nodes"]
    other_names = (name for index in range(200) if not set(cluster.locate_name(name := f"host{index}.example.")["nodes"]) & set(apex_nodes))
    delegation, name_server = next(other_names), next(other_names)
    token = json.loads(cluster.require_command("token", "create", "registrar", "--zone", ZONE, "--type", "NS", "--type", "A", "--json"))
    token = token.get("token") or token["secret"]
    require(cluster.set_addresses(apex_nodes[0], {name_server: "192.0.2.2"}) == "NOERROR", "cannot add the address")

    def send_edit(name, record_type, content):
        return cluster.send_http(GATEWAY, "PATCH", f"{ZONES_PATH}/{ZONE}", token, make_patch(name, record_type, content))

    statuses, is_finished = collections.Counter(), threading.Event()

    def send_permitted_edits():
        for _ in range(400):
            threading.Thread(target=lambda: statuses.update([send_edit(delegation, "NS", "ns.example.net.")[0]]), daemon=True).start()
            if is_finished.wait(0.1):
                return

    require(wait_until(lambda: send_edit(delegation, "NS", "ns.example.net.")[0] == 204, 10), "the token cannot add a delegation")
    threading.Thread(target=send_permitted_edits, daemon=True).start()
    time.sleep(2)
    if not IS_CONTROL:
        cluster.set_blocked_links(list_links([GATEWAY], apex_nodes[2:]))
    time.sleep(4)
    update = cluster.make_update()
    update.add(ZONE, 300, "NS", name_server)
    require(send_wire(apex_nodes[0], update.to_wire()) == "NOERROR", "cannot add the NS record")
    time.sleep(10)
    for _ in range(5):
        log("edit of the name server:", send_edit(name_server, "A", "203.0.113.1"))
    is_finished.set()
    log("permitted edits:", dict(statuses))
    addresses = send_query(apex_nodes[0], name_server, timeout=5).records
    require(addresses, "the lookup failed")
    return [] if addresses == ["192.0.2.2"] else [f"the registrar token changed the zone's name server {name_server} to {addresses}"]


run_check(check)
