#!/usr/bin/env bash
# The scenario verify-across-timelines with the lag limit lifted, so that no read lease stops the old primary.
LIFTS_LIMIT=1 exec bash "$(dirname "$0")/../verify-across-timelines/run.sh"
