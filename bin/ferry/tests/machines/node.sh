#!/usr/bin/env bash
# Runs `ferry` on a machine whose clock a test sets through a file in the node's folder.
folder=$(dirname "${!#}")
if [ -n "$FAKETIME_LIBRARY" ]; then
  echo +0 >"$folder/clock"
  export LD_PRELOAD=$FAKETIME_LIBRARY FAKETIME_TIMESTAMP_FILE=$folder/clock
  export FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1
fi
# A sequencer's last words are read. The others' logs fail with their disks.
if [ "$1" = sequencer ]; then exec 2> >(cat >&2); fi
exec "$FERRY" "$@"
