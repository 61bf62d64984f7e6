// Package mutation shows that the tests can fail. It breaks one protocol rule at a
// time, through a build overlay, and requires a test to notice.
//
// `go test` only checks that every mutant still matches the source and, with -tags slow, compiles.
// scripts/break-rules.sh runs them.
package mutation
