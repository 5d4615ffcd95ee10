# Sourced by scripts that run several steps at once.
# shellcheck shell=bash disable=SC2030,SC2031 # Each background job has a list of steps of its own.

# Each run keeps its steps' logs and times, and whatever failed, in a folder of its own. A script
# that another has called adds to its caller's.
if [ -z "${FERRY_RUN:-}" ]; then
  FERRY_RUN=$PWD/target/runs/$(date -u +%Y%m%dT%H%M%S)
  FERRY_RUN_BEGAN=$EPOCHSECONDS
  export FERRY_RUN FERRY_RUN_BEGAN FERRY_KEEP=$FERRY_RUN/kept
  mkdir -p "$FERRY_KEEP"
  printf 'step\tstart_s\tseconds\tstatus\n' >"$FERRY_RUN/steps.tsv"
fi

steps=()

# Only `start` may call this. Bash ignores `set -e` in all that runs under an `if`, `&&` or `||`, so a
# caller that tested it would have the step carry on past a failure.
record_step() {
  local name=$1 log=$FERRY_RUN/$1.log began=$EPOCHSECONDS status=0
  shift
  (set -e; trap - INT; "$@") >"$log" 2>&1 &
  wait $! || status=$?
  local seconds=$((EPOCHSECONDS - began))
  printf '%s\t%s\t%s\t%s\n' "$name" $((began - FERRY_RUN_BEGAN)) $seconds $status >>"$FERRY_RUN/steps.tsv"
  if ((status == 0)); then
    echo "ok      $name, $seconds s"
  else
    echo "$(cat "$log")"$'\n'"FAILED  $name; its output is above, and in $log"
  fi
  return $status
}

# beside COMMAND...: runs it in the background.
beside() {
  # Or it would ignore Ctrl-C, as background jobs do.
  (trap - INT; steps=(); "$@") &
  steps+=($!)
}

# start NAME COMMAND...: runs it in the background, and shows its output only if it fails.
# `wait $!` then waits for that step alone.
start() {
  beside record_step "$@"
}

# Waits for all that is in the background, and fails if any of it did.
finish() {
  local step status=0
  for step in "${steps[@]}"; do wait "$step" || status=1; done
  steps=()
  return $status
}

# Installs pinned tools from PyPI into target/NAME, unless they are there.
python_tools() {
  local folder=target/$1
  shift
  [ -x "$folder/bin/pip" ] || python3 -m venv "$folder"
  "$folder/bin/pip" install --quiet --disable-pip-version-check "$@"
}
