# Runs the stages of scripts/test, and reports them. Every stage runs, also after another has failed.
# With eight cores or more they run side by side, and each one's output is printed when it ends.

cores=$(nproc 2>/dev/null || sysctl -n hw.ncpu)
logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT
stages=0
on_the_clock=() computing_only=() # the stages' process groups

# Commands in the background ignore an interrupt, unless each has a process group of its own, to which it is passed on.
set -m
trap 'for job in $(jobs -p); do kill -INT -- "-$job"; done; wait; exit 130' INT TERM

# stage NAME COMMAND... starts a stage. The command may be a function.
stage() {
  local name=$1 log=$logs/$((++stages)).log
  (
    began=$SECONDS verdict=passed
    ("${@:2}") >"$log" 2>&1 || { verdict=FAILED && echo "$name" >>"$logs/failed"; }
    printf '== %s\n%s\n== %s: %s in %d s\n' "$name" "$(cat "$log")" "$name" $verdict $((SECONDS - began))
  ) </dev/null &
  if [ "$2" = computing ]; then computing_only+=($!); else on_the_clock+=($!); fi
  [ "$cores" -ge 8 ] || wait
}

# computing COMMAND... runs a stage that would take every core, beside tests that wait on the real clock. It gets the lowest
# priority. That is not enough, since nodes do their own heavy work at a low priority too, and a starved thread can hold
# up every sync of its file system. So on a large Linux machine it also keeps off three cores in eight.
computing() {
  local self allowed
  self=$(exec sh -c 'echo $PPID')
  renice 19 -p "$self" >/dev/null 2>&1 || true
  if [ "$cores" -ge 16 ] && allowed=$(taskset -cp "$self" 2>/dev/null); then
    allowed=$(tr , '\n' <<<"${allowed##* }" | while IFS=- read -r low high; do seq "$low" "${high:-$low}"; done)
    taskset -cp "$(tail -n $((cores * 5 / 8)) <<<"$allowed" | paste -sd,)" "$self" >/dev/null
  fi
  "$@"
}

# Once no test waits on the real clock, the other stages get every core.
await_stages() {
  local allowed group pid
  if [ "$cores" -ge 16 ] && allowed=$(taskset -cp $$ 2>/dev/null); then
    for group in "${on_the_clock[@]}"; do wait "$group"; done
    for group in "${computing_only[@]}"; do
      for pid in $(pgrep -g "$group"); do taskset -acp "${allowed##* }" "$pid" >/dev/null 2>&1 || true; done # it may have ended
    done
  fi
  wait
}

report_stages() {
  if [ -f "$logs/failed" ]; then
    # Again, as long dumps bury them.
    grep -hA4 -E '^ *--- FAIL|^panic:|^WARNING: DATA RACE' "$logs"/*.log | cut -c1-300 | tail -n 60 || true
    sed 's/^/== FAILED: /' "$logs/failed"
    exit 1
  fi
  echo "== all passed in $SECONDS s"
}
