// Package knownissue marks the test of an open bug as an expected failure. docs/reference/known-issues.md lists those tests.
package knownissue

import "regexp"

// Test is the part of testing.TB that RequireFailure uses.
type Test interface {
	Helper()
	Logf(format string, arguments ...any)
	Fatalf(format string, arguments ...any)
}

// RequireFailure passes only if failure, the result of a check of the correct behavior, matches the regular expression expectedPattern.
// The bug's fix replaces the call with require.NoError.
func RequireFailure(t Test, expectedPattern string, failure error) {
	t.Helper()
	switch {
	case failure == nil:
		t.Fatalf("the check passed, expected a failure that matches %q: require its success, and remove its row from known-issues.md", expectedPattern)
	case !regexp.MustCompile(expectedPattern).MatchString(failure.Error()):
		t.Fatalf("the check failed with %q, expected a failure that matches %q", failure, expectedPattern)
	default:
		t.Logf("expected failure: %v", failure)
	}
}
