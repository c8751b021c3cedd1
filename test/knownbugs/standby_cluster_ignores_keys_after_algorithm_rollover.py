#!/usr/bin/python3
"""A standby cluster that starts no rollover of its own must follow the keys of later backups.

usage: standby_cluster_ignores_keys_after_algorithm_rollover.py BINARY [--control]
The first backup is taken in the first step of an algorithm rollover. The source finishes it and later rolls its KSK, and the standby
cluster restores two further backups. --control takes the first backup one step later, when the new keys are published.
"""
from harness import *


def list_keys(cluster, role):
    keys = json.loads(cluster.require_command("zone", "keys", "show", "--json", ZONE))["keys"]
    return {key["tag"]: key["state"] for key in keys if key["role"].upper() == role and key["state"] != "pending"}


def wait_for_ready_ksk(cluster):
    tag = wait_until(lambda: next((tag for tag, state in list_keys(cluster, "KSK").items() if state == "ready"), None), 40, 0.3)
    require(tag, "no KSK became ready within 40 s")
    return tag


def finish_rollover(cluster):
    cluster.require_command("zone", "keys", "confirm", ZONE, wait_for_ready_ksk(cluster), "--ds-ttl", "1s")
    require(wait_until(lambda: len(list_keys(cluster, "KSK")) == len(list_keys(cluster, "ZSK")) == 1, 40, 0.3), "the rollover did not finish within 40 s")


def check_restore():
    create_cluster = lambda: Cluster(5, 0, inventory_header=SMALL_INVENTORY)
    source = create_cluster()
    archive, secret = f"{source.directory}/backup.age", f"{source.directory}/d/signing-secret"
    source.import_zone(make_zone_text().replace("$TTL 300", "$TTL 1").replace("86400 300", "86400 1"))
    source.require_command("zone", "sign", ZONE, "--propagation-delay", "1s")
    source.require_command("zone", "keys", "roll", ZONE, "ED25519")
    if IS_CONTROL:
        wait_for_ready_ksk(source)
    source.require_command("backup", archive)
    log("keys at the first backup:", list_keys(source, "KSK"), list_keys(source, "ZSK"))
    require(IS_CONTROL or "introduced" in list_keys(source, "ZSK").values(), "the first step ended before the backup")
    finish_rollover(source)
    source.require_command("zone", "keys", "roll", ZONE, "ksk")
    finish_rollover(source)
    require(wait_until(lambda: len(send_query(1, ZONE, "DNSKEY").records) == 2, 20), "the old KSK stayed in the DNSKEY RRset for 20 s")
    expected, anchor_path = list_keys(source, "KSK"), write_trust_anchor(source)
    for suffix in ("2", "3"):
        source.require_command("backup", archive + suffix)
    source.stop_all()
    standby = create_cluster()
    standby.require_command("restore", "--signing-secret", secret, archive)
    wait_for_ready_ksk(standby)
    for suffix in ("2", "3"):
        standby.log_command("restore", "--replace", "--signing-secret", secret, archive + suffix)
    actual, validation = list_keys(standby, "KSK"), validate_answer(1, anchor_path, "ns." + ZONE)
    return [f"the standby cluster has the KSKs {actual}, expected {expected}; delv: {validation}"] * (actual != expected or validation != "validated")


run_check(check_restore)
