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

func TestTheReadmeHasTheKnownIssuesThatAreCriticalOrHigh(t *testing.T) {
	grave, _, _ := strings.Cut(read(t, "known-issues.md"), "\n## Medium")
	_, table, _ := strings.Cut(read(t, "../README.md"), "| Issue | What to do |")
	table, _, _ = strings.Cut(table, "\n\n")
	want, got := found(`(?m)^- \*\*(.+?)\.?\*\*`, grave), found(`(?m)^\| (.+?) \|`, table)
	if !slices.Equal(got, want) {
		t.Errorf("the README's table has\n%s\n\nand should have\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}
