// Package renewals remembers the expiring trust roots that a node has shown, so that a fingerprint which covers them
// can still be checked after they are renewed (R22).
package renewals

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/wire/route"
)

// rootsPerLedger are the present root and its last predecessors. A peer may rotate in every block.
const rootsPerLedger = 4

// Shown is a root that a ledger had.
type Shown struct {
	Ledger string
	Root   route.TrustRoot
	// Registered is the root that an admin last set, and from which Root has followed.
	Registered route.TrustRoot
}

// Log is safe for concurrent use.
type Log struct {
	file string

	mu sync.Mutex
	// Each root goes to the end when it is first shown, and again when it is replaced.
	shown   []Shown
	unsaved bool
}

// Open reads the log in a file, if one is named. After an error the log is usable, and empty.
func Open(file string) (*Log, error) {
	var shown []Shown
	raw, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return &Log{file: file}, nil
	} else if err == nil {
		err = json.Unmarshal(raw, &shown)
	}
	if err != nil {
		shown = nil
	}
	return &Log{file: file, shown: shown}, err
}

// Show notes the present roots, and returns those that they have replaced, the last to be replaced first. It forgets
// the roots of a ledger whose root an admin has set since, who may have had cause to distrust them.
func (l *Log) Show(present []Shown) (former []Shown, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, root := range present {
		l.note(root)
	}
	seen := map[string]bool{}
	for _, root := range slices.Backward(l.shown) {
		if seen[root.Ledger] {
			former = append(former, root)
		}
		seen[root.Ledger] = true
	}
	if l.unsaved && l.file != "" {
		raw, _ := json.Marshal(l.shown) // strings and bytes
		err = files.Replace(vfs.Default, l.file, raw)
		l.unsaved = err != nil
	}
	return former, err
}

func (l *Log) note(present Shown) {
	l.shown = slices.DeleteFunc(l.shown, func(s Shown) bool {
		return s.Ledger == present.Ledger && !s.Registered.Equal(present.Registered)
	})
	var places []int
	for i, s := range l.shown {
		if s.Ledger == present.Ledger {
			places = append(places, i)
		}
	}
	if len(places) > 0 {
		at := places[len(places)-1]
		last := l.shown[at]
		if last.Root.Equal(present.Root) {
			return
		}
		l.shown = append(slices.Delete(l.shown, at, at+1), last)
	}
	if len(places) >= rootsPerLedger {
		l.shown = slices.Delete(l.shown, places[0], places[0]+1)
	}
	l.shown, l.unsaved = append(l.shown, present), true
}
