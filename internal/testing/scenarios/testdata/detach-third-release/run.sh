#!/usr/bin/env bash
# The scenario detach-previous-release for deployment version 3.
release=cf0baf1d exec bash "$(dirname "$0")/../detach-previous-release/run.sh"
