package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)

func TestRelativeLinksResolve(t *testing.T) {
	var pages []string
	for _, pattern := range []string{
		"*.md", "../*.md", "../deploy/*.md", "../examples/*/*.md", "../experiments/*/*.md", "../journal/*.md",
	} {
		matches, err := filepath.Glob(pattern)
		must(t, err)
		pages = append(pages, matches...)
	}
	prose := func(page string) string { return fence.ReplaceAllString(read(t, page), "") }
	for _, page := range pages {
		for _, link := range found(`\]\(([^):\s]+)\)`, prose(page)) {
			file, anchor, _ := strings.Cut(link, "#")
			target := page
			if file != "" {
				target = filepath.Join(filepath.Dir(page), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link)
			} else if anchor != "" &&
				!slices.ContainsFunc(found(`(?m)^#+ (.+)$`, prose(target)), func(heading string) bool {
					return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading), ""), " ",
						"-") == anchor
				}) {
				t.Errorf("%s links to %s, which has no such heading", page, link)
			}
		}
	}
}
