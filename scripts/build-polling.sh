#!/usr/bin/env bash
# Prototype: builds $1 with a Go scheduler whose idle threads poll the run queues and
# sockets. GODEBUG=pollus=MICROSECONDS,pollthreads=COUNT turns it on.
set -euo pipefail
source_directory=$(go env GOROOT)/src/runtime
patched=${TMPDIR:-/tmp}/plimsoll-polling-runtime
mkdir -p "$patched"
python3 - "$source_directory" "$patched" <<'PATCH'
import json, sys
source, output = sys.argv[1:]
def patch(name, *replacements):
    text = open(f"{source}/{name}").read()
    for old, new in replacements:
        assert old in text, old
        text = text.replace(old, new, 1)
    open(f"{output}/{name}", "w").write(text)
patch("runtime1.go",
    ("var debug struct {", "var debug struct {\n\tpollus, pollthreads int32"),
    ("var dbgvars = []*dbgVar{", 'var dbgvars = []*dbgVar{\n{name: "pollus", value: &debug.pollus}, {name: "pollthreads", value: &debug.pollthreads},'))
patch("proc.go",
    ("inheritTime, tryWakeP bool) {", "inheritTime, tryWakeP bool) {\n\tvar pollStart int64"),
    ("\tallpSnapshot := mp.snapshotAllp()", """
	if count := sched.nmspinning.Load(); count < debug.pollthreads || mp.spinning && count == debug.pollthreads {
		if pollStart == 0 {
			pollStart = nanotime()
		}
		if nanotime()-pollStart < int64(debug.pollus)*1000 {
			if !mp.spinning {
				mp.becomeSpinning()
			}
			goto top
		}
	}
	allpSnapshot := mp.snapshotAllp()"""),
    ("(netpollAnyWaiters() || pollUntil != 0) && sched.lastpoll.Swap(0)",
     "(netpollAnyWaiters() || pollUntil != 0) && (debug.pollus == 0 || sched.nmspinning.Load() == 0) && sched.lastpoll.Swap(0)"),
    ("usleep(3)", "if debug.pollus == 0 { usleep(3) } else { for start := nanotime(); nanotime()-start < 10000; {} }"))
json.dump({"Replace": {f"{source}/{name}": f"{output}/{name}" for name in ("proc.go", "runtime1.go")}}, open(f"{output}/overlay.json", "w"))
PATCH
go build -overlay "$patched/overlay.json" -o "$1" ./cmd/plimsoll
