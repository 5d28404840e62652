package docs_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)

func TestRelativeLinksResolve(t *testing.T) {
	checkLinks(t, "..")
}

func TestThePackagesHoldTheAPIAndEveryLinkTarget(t *testing.T) {
	packaged := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "../deploy/copy-manual", packaged).CombinedOutput()
	if err != nil {
		t.Fatalf("copy-manual: %v\n%s", err, output)
	}
	// gateway.proto imports status.proto.
	for _, file := range []string{"proto/ferry/v1/gateway.proto", "proto/ferry/v1/status.proto", "docs/apps/api.md"} {
		if read(t, filepath.Join(packaged, file)) != read(t, filepath.Join("..", file)) {
			t.Errorf("the packages have another %s", file)
		}
	}
	checkLinks(t, packaged)
}

// checkLinks follows every relative link of the pages under root, which is shaped like the repository.
func checkLinks(t *testing.T, root string) {
	t.Helper()
	var pages []string
	for _, pattern := range []string{"*.md", "*/*.md", "*/*/*.md", "internal/*/*/README.md"} {
		matches, err := filepath.Glob(filepath.Join(root, pattern))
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

func TestPagesThatTheCodeNamesExist(t *testing.T) {
	must(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") {
			for _, page := range found(`\bdocs/([\w/-]+\.md)`, read(t, path)) {
				if _, err := os.Stat(page); err != nil {
					t.Errorf("%s names docs/%s, which does not exist", path, page)
				}
			}
		}
		return err
	}))
}
