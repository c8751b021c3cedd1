#!/usr/bin/env bash
# Usage: floods.sh [SYSTEM:KIND:RATE[:NETWORKS[:RAMP]]]...
# Floods one of 5 servers, on one core, and reports how it answers its ordinary queries. SYSTEM is
# knot, stripedns, kernel (stripedns with its kernel filter), or the path of another stripedns binary.
# NETWORKS is the number of the flood's own resolvers; 0 uses the ordinary ones.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=200000}" "${DURATION:=10s}" "${BEFORE:=20s}" "${RATE:=3000}"
require_programs ip taskset

if (($# == 0)); then
  require_programs knotd
  for kind in subdomains below forged mixed; do
    set -- "$@" knot:"$kind":{6,8,10}0000 stripedns:"$kind":{2,3,4}00000 kernel:"$kind":{4,6,8}00000{,:0:"$DURATION"}
  done
  set -- "$@" {knot,stripedns}:{subdomains,existing}:200000:100 {knot,stripedns}:pipelined:1:{1,1000}
fi

print_header system flood networks ramp 'sent/s' 'answered/s' 'existing names, % in 200 ms' 'p99 ms' 'nonexistent names, %' 'TCP, %' 'new names, %' wrong
for case in "$@"; do
  IFS=: read -r system kind rate networks ramp <<<"$case"
  flags=(--update-rate 20 --new-name-age 200ms)
  case $system in
    knot) flags=(--knot --update-rate 0) ;;
    kernel) flags+=(--kernel-filter) ;;
    stripedns) ;;
    *) flags+=(--executable "$system") ;;
  esac
  name=$(basename "$system")-$kind-$rate-${networks:-0}${ramp:+-ramp}
  # shellcheck disable=SC2086 # ATTACK_FLAGS is a list of words.
  "$STRIPEDNS" bench attack --workload "$WORKLOAD" --attack "flood-$kind" --flood-rate "$rate" --flood-networks "${networks:-0}" --flood-ramp "${ramp:-0s}" \
    --domains 0 --cores-per-domain 1 --names "$NAMES" --capacity 100 --target-rate "$RATE" --before "$BEFORE" --duration "$DURATION" --after 0s --timeout 500ms \
    "${flags[@]}" ${ATTACK_FLAGS:-} --json "$OUTPUT_DIRECTORY/$name.json" >"$OUTPUT_DIRECTORY/$name.txt" 2>&1
  mapfile -t rates < <(jq '.result.attack.floods[0] | (.sent_count, .response_count) / .seconds | round' "$OUTPUT_DIRECTORY/$name.json")
  print_result_row "$name" '.attack.series | (.["via-targets"] | .timely_percent, .p99_ms),
    (.nonexistent, .["via-tcp"], .["new-names"] | .timely_percent // ""), ([.[].wrong] | add)' \
    "$(basename "$system")" "$kind" "${networks:-0}" "${ramp:-}" "${rates[@]}"
done
