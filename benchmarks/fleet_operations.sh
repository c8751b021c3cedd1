#!/usr/bin/env bash
# Times the commands for many servers on a core of 60 with 18 cells of 30, and shows how the status reports 15% loss at one cell.
# It needs root, nft, curl and jq. Usage: unshare -n benchmarks/fleet_operations.sh BINARY [CELL_COUNT [CELL_SIZE]]
set -euo pipefail
binary=$(realpath "$1")
directory=$(mktemp -d -p /dev/shm)
export STRIPEDNS_CLUSTER=$directory/cluster/cluster.json
ip link set lo up
printf '%s\n' '$ORIGIN example.' '$TTL 60' '@ SOA ns hostmaster 1 2 3 4 5' '@ NS ns' 'ns A 192.0.2.1' '$GENERATE 1-50000 name$ NS ns.test.' >"$directory/zone"
"$binary" dev --dir "$directory/cluster" --nodes 60 --cells "${2:-18}" --cell-size "${3:-30}" --zone "$directory/zone" >"$directory/log" 2>&1 &
dev_pid=$!
trap 'kill $dev_pid; wait $dev_pid || true; rm -r "$directory"' EXIT
until [[ -e $STRIPEDNS_CLUSTER ]]; do kill -0 $dev_pid; sleep 0.5; done

# measure prints the duration of a command after its first argument, and keeps its output.
measure() {
	local TIMEFORMAT="$1: %1R s"
	time "${@:2}" >"$directory/output" 2>&1 || { cat "$directory/output"; return 1; }
}
# The outgoing datagrams of a cell come from ephemeral ports, so this drops only those that arrive at its peer ports.
nft -f - <<END
table inet loss {
	chain input {
		type filter hook input priority 0;
		udp dport { $(jq -r '[.cells[2].servers[].peer | split(":")[1]] | join(",")' "$STRIPEDNS_CLUSTER") } numgen random mod 100 < 15 drop
	}
}
END
loss_start=$SECONDS
token=$("$binary" token create benchmark --operator)
call_api() {
	curl --silent --show-error --fail-with-body --cacert <(jq -r .ca_certificate "$STRIPEDNS_CLUSTER") --header "X-API-Key: $token" \
		"https://$(jq -r '.gateways[0].http' "$STRIPEDNS_CLUSTER")/api/v1/cluster/$1" "${@:2}"
}
measure status "$binary" status
measure "cert list" "$binary" cert list
measure "API status" call_api status
measure "API certificates" call_api certificates
measure "node label" "$binary" node label 1-600 --name 'ns{id}'
measure "API drain" call_api changes --data '{"action": "drain_cells", "cells": ["cell1"]}'
measure "cell drain" "$binary" cell drain cell1 cell2
measure "domain drain" "$binary" domain drain fd0 --keep 31-60
measure "node remove" "$binary" node remove domain=fd0,draining=true
measure "domain rename" "$binary" domain rename fd0 lyon
measure "transfer-servers" "$binary" cluster transfer-servers 2-4
sleep $((SECONDS - loss_start < 45 ? loss_start + 45 - SECONDS : 0))
"$binary" status | grep -E 'healthy|warning|^SITE|^(lyon|cell[34]) +[0-9]+/'
