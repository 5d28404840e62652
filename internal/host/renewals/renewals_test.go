package renewals

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/wire/route"
)

// A word such as a21 is ledger a with root 2, which follows from the registered root 1. Each step is a restart.
func TestFormerRootsComeInTheOrderThatUndoesTheirRenewals(t *testing.T) {
	file := filepath.Join(t.TempDir(), "renewals.json")
	root := func(digit byte) route.TrustRoot { return route.TrustRoot{Kind: "some", Data: []byte{digit}} }
	for _, step := range [][2]string{
		{"a11 b11", ""},
		{"a11 b21", "b1"},
		{"a21 b21", "a1 b1"},
		{"a21 b21", "a1 b1"},
		{"a21 b31", "b2 a1 b1"},
		{"a21 b41", "b3 b2 a1 b1"},
		{"a21 b51", "b4 b3 b2 a1"},
		{"a21 b66", "a1"},
	} {
		var present []Shown
		for word := range strings.FieldsSeq(step[0]) {
			present = append(present, Shown{word[:1], root(word[1]), root(word[2])})
		}
		log, err := Open(file)
		if err != nil {
			t.Fatal(err)
		}
		former, err := log.Show(present)
		var got []string
		for _, s := range former {
			got = append(got, s.Ledger+string(s.Root.Data))
		}
		if err != nil || strings.Join(got, " ") != step[1] {
			t.Fatalf("at %s the former roots are %v, want %s (%v)", step[0], got, step[1], err)
		}
	}
}
