package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/ops/hint"
)

// stateFiles are all that a node writes in its Layout.NodeState, except for locks.
var stateFiles = []string{
	"watermark", "last-signed", "last-signed.json", "last-passed", hindsight.File, generation.File,
	offsite.OpeningsFile, "network", "decryption", "decryption-shared-with", toldFile,
}

// checkState refuses a state directory that is missing, or that hides what the node wrote beside its keys.
// To start without a watermark that exists could be to sign twice. Nothing is copied, since the copy left
// behind would pass for the latest if the link were ever removed. See journal/read-only-keys.md.
func checkState(p *process) error {
	keys, state := p.Layout.ProcessKeys(p.Name), p.Layout.NodeState(p.Name)
	if state == keys {
		return nil
	}
	if _, err := os.ReadDir(state); err != nil {
		return hint.Next(fmt.Errorf("the state directory of %s cannot be read: %w", p.Name, err),
			"mount or bring the directory that %s leads to; make an empty one only for a node that has never run",
			state)
	}
	var left []string
	var hasRun bool
	for _, name := range stateFiles {
		if _, err := os.Lstat(filepath.Join(keys, name)); err == nil {
			hasRun = hasRun || name != toldFile // That one comes with a new node's keys.
			left = append(left, hint.Quote(filepath.Join(keys, name)))
		}
	}
	if hasRun {
		return hint.Next(fmt.Errorf("%s has a state directory, but what it wrote earlier is still beside its keys",
			p.Name),
			"with the node stopped, run `mv -n %s %s/`; of a file that is in both places, keep the newer",
			strings.Join(left, " "), hint.Quote(state))
	}
	return nil
}
