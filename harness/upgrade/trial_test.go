package upgrade_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

// North's nodes all have this build, and stay under the release's rules.
func (r release) archiveOnTrial(t *testing.T) {
	n := r.found(t)
	n.old.Succeeds("call north/echo south/echo", "executed")
	nodes := n.kill(northNodes...)
	spans := func() int {
		manifests, _ := filepath.Glob(filepath.Join(n.archive, "north", "*", "*.manifest"))
		return len(manifests)
	}
	before := spans()
	n.launch(n.Operator, nodes...)
	n.until("this build has archived a span", func() bool {
		n.Succeeds("call north/echo south/echo --detach")
		return spans() > before
	})
}

// This build vouches for north's data, and every node then goes back to the release.
func (r release) returnAfterAVouch(t *testing.T) {
	n := r.found(t)
	n.old.Succeeds("call north/echo south/echo tea --key first", "executed")
	nodes := n.kill(northNodes...)
	n.OK("vouch", "north")
	n.launch(n.Operator, nodes...)
	n.Succeeds("call north/echo south/echo rice --key vouched", "executed", "index 2")
	n.launch(n.old, n.kill(northNodes...)...)
	n.Succeeds("call north/echo south/echo salt --key back", "executed", "index 3")
}

// The release's client.Open refuses a network file with a field that it does not know.
func (r release) knowEveryField(t *testing.T) {
	known, present := fileFields(t, r.source), fileFields(t, "../..")
	if !slices.Contains(present, "gateways") {
		t.Fatalf("the fields are %q", present)
	}
	for _, field := range present {
		if !slices.Contains(known, field) {
			t.Errorf("apps of the last release cannot open a network file with %s", field)
		}
	}
}

var fieldTag = regexp.MustCompile(`toml:"(\w+)`)

func fileFields(t *testing.T, checkout string) (fields []string) {
	files, _ := filepath.Glob(filepath.Join(checkout, "internal", "network", "netfile", "*.go"))
	for _, file := range files {
		if filepath.Base(file) == "inner.go" {
			continue // Inner addresses are in a file of their own, which the release never opens.
		}
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, tag := range fieldTag.FindAllSubmatch(source, -1) {
			fields = append(fields, string(tag[1]))
		}
	}
	return fields
}
