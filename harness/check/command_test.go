package check_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/record"
)

func runCommand(t *testing.T, args ...string) (string, error) {
	t.Helper()
	command := check.Command()
	command.Flags().Bool("json", false, "")
	command.SilenceUsage, command.SilenceErrors = true, true
	var out bytes.Buffer
	command.SetOut(&out)
	command.SetArgs(args)
	err := command.Execute()
	return out.String(), err
}

func saved(t *testing.T, r *record.Record) string {
	t.Helper()
	dir := t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestCommand(t *testing.T) {
	s := newSample()
	dir := saved(t, s.Record)
	if out, err := runCommand(t, dir); err != nil || !strings.Contains(out, "violations 0") {
		t.Errorf("sound record: %v\n%s", err, out)
	}
	var report check.Report
	if out, err := runCommand(t, dir, "--json"); err != nil || json.Unmarshal([]byte(out), &report) != nil ||
		report.Saved != 7 {
		t.Errorf("--json: %v\n%s", err, out)
	}
	erase(s.bank, second)
	if out, err := runCommand(t, saved(t, s.Record)); err == nil ||
		!strings.Contains(out, "port/gate -> bank/pay lane 0 index 2: never decided") {
		t.Errorf("broken record: %v\n%s", err, out)
	}
	if _, err := runCommand(t, t.TempDir()); err == nil || !strings.Contains(err.Error(), "--keep") {
		t.Errorf("empty directory: %v", err)
	}
}

func TestExport(t *testing.T) {
	out, err := runCommand(t, saved(t, newSample().Record), "--export")
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]int{}
	for line := range strings.Lines(out) {
		var object struct {
			Type, From, Verdict, Reason, Answer string
			Index                               int
		}
		if err := json.Unmarshal([]byte(line), &object); err != nil {
			t.Fatalf("%v: %s", err, line)
		}
		counts[object.Type]++
		if object.Type == "call" && object.Index == expired &&
			(object.From != "port/gate" || object.Answer != "saved" || object.Verdict != "rolled_back" ||
				object.Reason != "expired") {
			t.Errorf("the expired call is %s", line)
		}
	}
	want := map[string]int{
		"call": 8, "block": 10, "sent": 8, "executed": 6, "called_back": 5, "rolled_back": 2, "verdict": 8,
		"outcome": 8, "source": 2, "destination": 2,
	}
	if !reflect.DeepEqual(counts, want) {
		t.Errorf("got %v, want %v", counts, want)
	}
}

// A record that was damaged on disk must give an error or a report, and never a crash.
func TestDamagedFiles(t *testing.T) {
	dir := saved(t, newSample().Record)
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	noticed := 0
	for _, path := range paths {
		sound, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for at := 0; at < len(sound); at += 3 {
			damaged := slices.Clone(sound)
			damaged[at] ^= 0x08
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := runCommand(t, dir); err != nil {
				noticed++
			}
		}
		if err := os.WriteFile(path, sound, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if noticed == 0 {
		t.Fatal("no damage was noticed")
	}
}
