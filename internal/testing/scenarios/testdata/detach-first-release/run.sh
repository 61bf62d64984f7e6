#!/usr/bin/env bash
# The scenario detach-previous-release for deployment version 1.
release=4d6bfe6 exec bash "$(dirname "$0")/../detach-previous-release/run.sh"
