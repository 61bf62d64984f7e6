// Package e2e tests the plimsoll binary as an operator uses it: through its
// command line, on real processes. It has no code other than tests.
package e2e
