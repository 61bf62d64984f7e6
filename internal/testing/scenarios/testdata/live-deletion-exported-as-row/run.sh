#!/usr/bin/env bash
# This is live-commit-exported-as-row with a commit that deletes its key.
# expected-failure: ^FAIL: the commit of kept/4 is live, and has the entry
# intermittent: the entry is not always made, for an unknown reason.
deletes_key=true
source "$(dirname "$0")/../live-commit-exported-as-row/run.sh"
