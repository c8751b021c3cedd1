#!/usr/bin/env bash
# Usage: benchmarks/promises.sh [--planted] [DURATION [SEED]]
# Checks the promises on clusters with cells, under power losses, wrong clocks, distance, partitions, kills and pauses, and prints a table.
# Each campaign starts faults for DURATION (default 2m). The default run takes about 10 minutes on 7 cores.
# The exit code is 1 after a violation or an inconclusive campaign.
# With --planted, it instead requires that the check reports each of a list of planted violations.
# ONLY is a regular expression that selects campaigns or planted violations.
# It needs root, loop devices, mkfs.ext4, nft, setpriv and dnssec-verify, and changes no clock of the machine.
set -euo pipefail
cd "$(dirname "$0")/.."

test_name=TestCheckPromises
if [[ ${1:-} == --planted ]]; then
  test_name=TestDetectPlantedViolations
  shift
fi
readonly duration=${1:-2m} seed=${2:-1}
mkdir -p "${OUTPUT_DIRECTORY:=bin/results/promises}"
run_directory=$(mktemp -d "$(realpath "$OUTPUT_DIRECTORY")/seed$seed-XXXX")
commit=$(git describe --always --dirty --exclude '*')
exit_code=0

go test -tags promises -c -o "$run_directory/promises.test" ./test/fault
STRIPEDNS_TEST_OWN_CORES=1 CI=true "$run_directory/promises.test" -test.run "^$test_name\$" \
  -duration "$duration" -seed "$seed" -only "${ONLY:-}" -output "$run_directory" || exit_code=1
rm "$run_directory/promises.test"
echo "commit $commit, duration $duration, seed $seed, $SECONDS s on $(nproc) cores"
cat "$run_directory/result.md"
exit "$exit_code"
