# shellcheck shell=bash
# Functions for the scripts that compare with etcd. Source common.sh first.
# shellcheck disable=SC2154 # common.sh assigns the lower-case variables.
require_programs etcd etcdctl
log "$(etcd --version | sed -n 1p)"
etcdput=$work_directory/etcdput
(cd "$repository" && go build -o "$etcdput" ./benchmarks/etcdput)

# start_etcd starts 5 new members. It sets etcd_pids and etcd_endpoints, with the leader first.
start_etcd() {
  local member members='' endpoints=() pids=() leader
  rm -rf "$work_directory/etcd"
  for member in 0 1 2 3 4; do
    members+=${members:+,}m$member=http://127.0.0.1:$((BASE_PORT + 20 + member))
    endpoints+=("http://127.0.0.1:$((BASE_PORT + 10 + member))")
  done
  for member in 0 1 2 3 4; do
    start_process "etcd$member" etcd --name "m$member" --data-dir "$work_directory/etcd/$member" --initial-cluster "$members" \
      --listen-client-urls "${endpoints[member]}" --advertise-client-urls "${endpoints[member]}" \
      --listen-peer-urls "http://127.0.0.1:$((BASE_PORT + 20 + member))" --initial-advertise-peer-urls "http://127.0.0.1:$((BASE_PORT + 20 + member))"
    pids+=("$last_pid")
  done
  local IFS=,
  wait_until etcdctl --endpoints "${endpoints[*]}" endpoint health
  leader=$(etcdctl --endpoints "${endpoints[*]}" endpoint status --write-out json | jq 'map(.Status | .leader == .header.member_id) | index(true)')
  # shellcheck disable=SC2034 # The calling scripts read them.
  etcd_pids=("${pids[@]:leader}" "${pids[@]:0:leader}") etcd_endpoints=("${endpoints[@]:leader}" "${endpoints[@]:0:leader}")
}

join_with_commas() {
  local IFS=,
  echo "$*"
}
