#!/usr/bin/env bash
# The scenario list-from-replaced-primary with the lag limit lifted, so that no read lease stops the old primary.
LIFTS_LIMIT=1 exec bash "$(dirname "$0")/../list-from-replaced-primary/run.sh"
