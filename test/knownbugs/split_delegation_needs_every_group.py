#!/usr/bin/python3
"""A delegation with over 3 KiB of hosts is split, which scatters the glue of its own name servers over the groups. Its referral then gets
SERVFAIL while the group of any one of them has no quorum, although the delegation's own group is healthy.

usage: split_delegation_needs_every_group.py BINARY [--control]
The control has no further hosts, so the delegation is not split. Storage format 2 does not split it either.
"""
from harness import *


def locate_group(cluster, name):
    return json.loads(cluster.require_command("locate", "--json", name))["nodes"]


def is_referral(response):
    return response.rcode == "NOERROR" and any(rrset.rdtype == dns.rdatatype.NS for rrset in response.message.authority)


def check():
    cluster = RebootableCluster(10, 1, 'limits.exempt_networks=["10.99.0.0/24"]', "planned_servers=10\n")
    delegations = [f"hoster{index}.{ZONE}" for index in range(8)]
    records = "".join(f"{name} NS ns{index}.{name}\nns{index}.{name} A 192.0.2.{index}\n" for name in delegations for index in range(4))
    records += "".join(f"host{index}.{name} A 198.51.100.{index % 256}\n" for name in delegations for index in range(0 if IS_CONTROL else 1000))
    cluster.import_zone(make_zone_text(records=records))
    time.sleep(3)
    groups = {name: locate_group(cluster, name) for name in delegations}
    healthy_group = max(groups.values(), key=list(groups.values()).count)
    healthy_names = [name for name in delegations if groups[name] == healthy_group]
    if not all(is_referral(send_query(GATEWAY, name, "NS")) for name in delegations):
        raise RuntimeError("a referral failed before the outage")
    cluster.kill(*[node for node in cluster.servers if node not in healthy_group][:3])
    failed_names = [name for name in healthy_names if not any(is_referral(send_query(GATEWAY, name, "NS", timeout=3)) for _ in range(3))]
    log(f"{len(failed_names)} of {len(healthy_names)} delegations of the healthy group {healthy_group} failed in 3 attempts")
    return [f"delegations of the healthy group get no referral: {failed_names}"] if failed_names else []


run_check(check)
