// Package slowtest keeps process tests and long simulator runs out of a plain `go test ./...`.
//
// They are skipped at run time, so that every build still compiles them, and so that
// a test that is selected by name never passes without having run.
package slowtest

import (
	"flag"
	"testing"
)

// IsEnabled reports whether the build has the tag slow, or the flag -run or -bench selects tests by name.
func IsEnabled() bool {
	return hasSlowTag || isFlagSet("test.run") || isFlagSet("test.bench")
}

// Require skips t unless slow tests are enabled.
func Require(t testing.TB) {
	t.Helper()
	if !IsEnabled() {
		t.Skip("slow test: needs -tags slow or -run")
	}
}

func isFlagSet(name string) bool {
	return flag.Lookup(name).Value.String() != ""
}
