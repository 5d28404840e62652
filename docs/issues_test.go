package docs_test

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestTheKnownIssuesInBoldAreThoseThatTestsShow(t *testing.T) {
	listed := found(`(?m)^- \*\*(.+?)\.?\*\*`, read(t, "known-issues.md"))
	var shown []string
	must(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			shown = append(shown, found(`openbug\.Shows\([\w.]+,\s+"(.+?)"`, read(t, path))...)
		}
		return err
	}))
	for _, title := range listed {
		if !slices.Contains(shown, title) {
			t.Errorf("no test shows the known issue %q", title)
		}
	}
	for _, title := range shown {
		if !slices.Contains(listed, title) {
			t.Errorf("known-issues.md lacks the known issue %q", title)
		}
	}
}
