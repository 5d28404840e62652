package netfile

import (
	"path/filepath"
	"slices"

	"tidewater.example/ferry/internal/wire/route"
)

// Roots lists the ledger's trust roots as far as this network knows them, oldest first.
func (l *Ledger) Roots() []route.TrustRoot {
	roots := []route.TrustRoot{l.rootOf(slices.Concat(l.Validators, l.Claimed))}
	for _, rotation := range l.Rotations {
		roots = append(roots, l.rootOf(rotation.Validators))
	}
	return roots
}

// AnchorFile is where a machine keeps the validators of a ledger that it last saw in office. That is with the network
// file's records, where nodes and gateways may write.
func (l Layout) AnchorFile(ledger string) string {
	return filepath.Join(RecordsDir(l.File), ledger+".anchor")
}

// SeenFile is where a gateway keeps the last block that it has reported. It has a directory of its own, since each
// change among the records has every process look at them.
func (l Layout) SeenFile(gateway string) string {
	return filepath.Join(RecordsDir(l.File), "seen", gateway)
}

// WriteAnchor replaces an AnchorFile.
func WriteAnchor(path string, content []byte) error { return writePublic(path, content) }
