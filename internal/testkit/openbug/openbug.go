// Package openbug marks a test as expected to fail, for a bug that docs/known-issues.md lists.
package openbug

import "testing"

// Shows takes what a test found when it checked for the right behaviour: an error that says what was wrong, or nil.
// The test passes while the bug shows, and fails once it is gone. A failed set-up must fail the test in the usual way.
// title is the bug's words in bold on that page.
func Shows(t testing.TB, title string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("the known issue %q is gone: assert the right behaviour here, and take it out of docs/known-issues.md",
			title)
	}
	t.Logf("expected failure, %q: %v", title, wrong)
}
