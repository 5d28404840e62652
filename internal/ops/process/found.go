package process

import (
	"errors"
	"os"
	"path/filepath"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/network/netfile"
)

// Found leaves word that a network is new, so that its nodes' first start on this machine waits for no other member.
// memory is the nodes' $FERRY_MEMORY, or "" for that of this process. A machine with no such directory gets no word.
func Found(network *netfile.Network, memory string) (err error) {
	dir := memoryOf(memory, os.Geteuid())
	for _, p := range network.Processes() {
		if dir != "" && p.Role == netfile.RoleLedger && p.Ledger.TrustRoot == nil {
			trace := filepath.Join(dir, traceName(p.Key.String(), p.Ledger.GenesisUnixMS))
			err = errors.Join(err, watermark.Word{}.Issue(trace))
		}
	}
	return err
}
