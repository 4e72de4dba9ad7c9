#!/usr/bin/env bash
# Loads and checks a local cluster, then times the center's apply, an export, and restarts after a kill.
# usage: bench/cluster.sh REGIONS RATE [EXPORTED_FILE]
set -euo pipefail
regions=$1 rate=$2 dir=$(mktemp -d) seed=$(date +%s)
tf=$dir/tracefold cluster=$dir/cluster/cluster.json exported=${3:-$dir/exported.jsonl}
go build -o "$tf" ./cmd/tracefold
trap 'kill $(jobs -p); wait; rm -rf "$dir"' EXIT

nodes() { jq -r ".nodes[] | select(.role == \"$1\") | $2" "$cluster"; }
first() { nodes "$@" | sed -n 1p; }
ticks() { nodes "$1" '"/proc/\(.pid)/stat"' | xargs cat | awk '{n += $14 + $15} END {print n}'; }
peak() { nodes "$1" '"/proc/\(.pid)/status"' | xargs cat | awk '/VmHWM/ && $2 > n {n = $2} END {print int(n / 1024)}'; }
since() { awk "BEGIN {printf \"%.1f\", $EPOCHREALTIME - $1}"; }

"$tf" cluster up --dir "$dir/cluster" --regions "$regions" --edges 3 --centers 3 --delay 75ms >&2 &
until [ -s "$cluster" ]; do kill -0 $!; sleep 0.2; done
center=http://$(first center .http)

# The load covers one whole window, and a little of those on either side.
window=$((($(date +%s) + 5) / 60 * 60 + 60))
began=$EPOCHREALTIME edge_ticks=$(ticks edge)
"$tf" load --cluster "$cluster" --rate "$rate" --seed "$seed" --duration $((window + 62 - $(date +%s)))s --record "$dir/record" --json >"$dir/load"
echo "$regions regions at $rate spans/s, seed $seed: the edges used $((($(ticks edge) - edge_ticks) / 100)) CPU-seconds in $(since "$began") s"
jq -c '{spans, unanswered, ack_p99_ms: (.ack_p99_ns / 1e6), behind_s: (.behind_ns / 1e9)}' "$dir/load"
status=0
"$tf" check --cluster "$cluster" --max-error 0.011 --max-age 180s --deny-coarsened --json "$dir/record" >"$dir/check" || status=$?
jq -c '{passed, worst_age_s: (.worst_age_ns / 1e9), wrong: [.verdicts[] | select(.failed > 0) | {name, failed, compared, example: .examples[0]}]}' "$dir/check"
echo "peak memory: $(peak edge) MiB in an edge, $(peak center) MiB in a center"
nodes center '"http://\(.http)/metrics"' | xargs curl -s |
	awk '/^tracefold_center_apply_seconds_sum/ {s += $2} /^tracefold_center_apply_seconds_count/ {n += $2} END {printf "apply: %.1f s for %d models\n", s, n}'
curl -s "$center/tracefold/v1/windows" | jq -c '[.windows[] | select(.region == "r1" and .spans > 0) | {spans, model_bytes}]'

# A fast region's window is tens of gigabytes of JSON, so the export is cut off at 2 GB.
began=$EPOCHREALTIME
"$tf" export --center "$center" --region r1 --from "$window" --to $((window + 60)) | head -c 2000000000 >"$exported" || [ $? = 141 ]
took=$(since "$began")
echo "export: $(grep -o '"spanId"' "$exported" | wc -l) spans, $(stat -c %s "$exported") bytes in $took s"

for role in edge center; do
	pid=$(first $role .pid)
	mapfile -t command < <(jq -r ".nodes[] | select(.pid == $pid) | .command[]" "$cluster")
	kill -KILL "$pid"
	while kill -0 "$pid" 2>/dev/null; do sleep 0.05; done
	began=$EPOCHREALTIME
	"${command[@]}" >>"$(first $role .log)" 2>&1 &
	until curl -sf -o /dev/null "http://$(first $role .http)/readyz"; do kill -0 $!; sleep 0.05; done
	echo "restart of one $role until ready: $(since "$began") s"
done
exit $status
