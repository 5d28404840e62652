package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/wire/route"
)

// deleteRetired is a host.Retire. It acts once for each rotation, so a key that the operator puts back stays, as for a
// recovery from before the rotation. A rehearsal retires nothing, since its keys may be in the real HSM.
func (p *process) deleteRetired(
	rotated uint64, present route.TrustRoot, former func() ([]route.TrustRoot, error),
) error {
	note, height := filepath.Join(p.Layout.NodeState(p.Name), "retired"), fmt.Sprint(rotated)
	if noted, _ := os.ReadFile(note); string(noted) == height || p.isRehearsal() {
		return nil
	}
	// A sibling on this machine may not have got so far.
	alone := *p.Ledger
	alone.Nodes = alone.Nodes[p.Index : p.Index+1]
	roots, failures := former()
	seated := directory.KeysOf(present)
	for _, root := range append(roots, p.Ledger.Roots()[0]) {
		for _, key := range directory.KeysOf(root) {
			if slices.Contains(seated, key) {
				continue
			}
			if held, err := p.Layout.DeleteValidator(&alone, key, true); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%w: %w", host.ErrRetiredKeyLeft, err))
			} else if held {
				p.Logger.Info("deleted a retired validator key", "key", key)
			}
		}
	}
	if failures != nil {
		return failures
	}
	return files.Replace(vfs.Default, note, []byte(height))
}
