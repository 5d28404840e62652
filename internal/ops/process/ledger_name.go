package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/files"
)

// movedMark follows the network's name in the nameFile of a node whose archive has moved. Release 0.7.0 would go by the
// network file, which may name the former archive or none. It takes the mark for part of another network's name, so it
// refuses to start, and prints it.
const movedMark = " (its archive has moved, so this node needs Ferry 0.8.0 or later: change no name)"

// naming keeps a start's record of the name from replacing a move's.
var naming sync.Mutex

func (p *process) nameFile() string { return filepath.Join(p.Layout.NodeState(p.Name), "network") }

// servedName is empty until the node has served a network.
func (p *process) servedName() (name string, marked bool) {
	served, _ := os.ReadFile(p.nameFile())
	return strings.CutSuffix(string(served), movedMark)
}

// recordName never takes a mark away.
func (p *process) recordName(moved bool) error {
	naming.Lock()
	defer naming.Unlock()
	content := p.Network.Name
	if _, marked := p.servedName(); marked {
		return nil
	} else if moved {
		content += movedMark
	}
	return files.Replace(vfs.Default, p.nameFile(), []byte(content))
}

// markMoved comes before a node goes by a note.
func (p *process) markMoved(note archiveNote) error {
	if note.Edition == 0 {
		return nil
	}
	return p.recordName(true)
}

// keepName refuses a network file that names another network than the one that the node has served.
// The name is in every seal, so a ledger that took a new one could never again prove an old segment.
func keepName(p *process) error {
	if served, _ := p.servedName(); served == "" {
		ready, record := p.Ready, sync.OnceFunc(func() {
			if err := p.recordName(false); err != nil {
				p.Logger.Warn("cannot record the network's name", "error", err)
			}
		})
		p.Ready = func(is bool) { record(); ready(is) }
	} else if served != p.Network.Name {
		return hint.Next(fmt.Errorf("ledger %s belongs to the network %q, but %s names %q", p.Ledger.Name, served,
			p.Layout.File, p.Network.Name),
			"put the name back: a network that has started cannot be renamed")
	}
	return nil
}
