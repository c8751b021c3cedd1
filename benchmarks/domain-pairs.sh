#!/usr/bin/env bash
# Kills each of the 10 pairs of failure domains under load, after the zone is reduced to fragments.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${DURATION:=10s}"

print_attack_header
for first in 0 1 2 3; do
  for second in $(seq $((first + 1)) 4); do
    run_attack --attack kill --domains "$first,$second"
  done
done
exit "$exit_status"
