#!/usr/bin/env bash
# This is live-commit-exported-as-row with a commit that deletes its key.
deletes_key=true
source "$(dirname "$0")/../live-commit-exported-as-row/run.sh"
