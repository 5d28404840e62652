// Package spec_test checks the Spin models of the protocol, in every state that they can reach.
//
// Each model lists its mutants in its opening comment. A mutant lacks one rule, and must break an assertion.
// The models are of the rules as docs/review/protocol.md states them. The simulation checks the code.
package spec_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/need"
)

var mutantLine = regexp.MustCompile(`(?m)^ \* mutant ([A-Z_]+):`)

func TestModelsHoldAndMutantsFail(t *testing.T) {
	need.Program(t, "spin")
	models, _ := filepath.Glob("*.pml")
	for _, model := range models {
		text, err := os.ReadFile(model)
		mutants := mutantLine.FindAllStringSubmatch(string(text), -1)
		if err != nil || len(mutants) == 0 {
			t.Fatalf("%s has no mutants: %v", model, err)
		}
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			if report := search(t, text, "AS_SPECIFIED"); !strings.Contains(report, "errors: 0") ||
				strings.Contains(report, "not completed") {
				t.Error(report)
			}
		})
		for _, mutant := range mutants {
			t.Run(model+"/"+mutant[1], func(t *testing.T) {
				t.Parallel()
				if report := search(t, text, mutant[1]); !strings.Contains(report, "assertion violated") {
					t.Errorf("the mutant breaks nothing:\n%s", report)
				}
			})
		}
	}
}

// search goes breadth first through a variant's states, and returns Spin's report. A model may run out of steps.
func search(t *testing.T, model []byte, variant string) string {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "model.pml"), model, 0o600); err != nil {
		t.Fatal(err)
	}
	spin := exec.CommandContext(t.Context(), "spin", "-D"+variant, "-search", "-bfs", "-E", "model.pml")
	spin.Dir = dir
	report, err := spin.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, report)
	}
	t.Log(regexp.MustCompile(`\d+ states, stored`).FindString(string(report)))
	return string(report)
}
