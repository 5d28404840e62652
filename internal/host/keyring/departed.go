package keyring

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/route"
)

// A directory beside that of the secrets has an empty file for each node that may have been given them, named after
// its key.
const siblingsSuffix = "-shared-with"

// departed is the nodes that have left the ledger, and the keys that they may hold.
//
// Nodes learn of a departure one by one. Each replaces the keys that it held when it heard, and from then on swaps
// none with a node that has not heard.
type departed struct {
	files   []string
	exposed []route.PublicKey
}

// relist takes a list of the siblings. A key that was being proposed is given up if one has left, which may hold it.
func (r *Ring) relist(siblings []ledger.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if held := r.siblings.Load(); held != nil && slices.Equal(*held, siblings) {
		return
	}
	if err := r.noteSiblings(siblings); err != nil {
		r.log.Warn("cannot record the ledger's nodes, so if one leaves, run `ferry admin reencrypt`", "error", err)
	}
	if slices.Contains(r.departed.exposed, r.candidate) {
		r.candidate = route.PublicKey{}
	}
	r.siblings.Store(&siblings)
}

// noteSiblings records the present siblings, and finds the former ones.
func (r *Ring) noteSiblings(siblings []ledger.Node) error {
	if r.config.Dir == "" {
		return nil
	}
	dir := r.config.Dir + siblingsSuffix
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	former := map[string]bool{}
	for _, entry := range entries {
		former[filepath.Join(dir, entry.Name())] = true
	}
	var failures error
	for _, sibling := range siblings {
		file := filepath.Join(dir, sibling.Key.String())
		if !former[file] {
			failures = errors.Join(failures, identity.WriteSecret(file, nil))
		}
		delete(former, file)
	}
	if r.departed.files = slices.Collect(maps.Keys(former)); len(former) > 0 {
		r.departed.exposed = slices.Collect(maps.Keys(r.held))
	}
	return failures
}

// forgetDeparted removes their files once every exposed key is gone.
func (r *Ring) forgetDeparted() {
	if slices.ContainsFunc(r.departed.exposed, func(public route.PublicKey) bool { return r.held[public] != nil }) {
		return
	}
	for _, file := range r.departed.files {
		_ = os.Remove(file) // One that stays costs another key at the next start.
	}
	r.departed = departed{}
}
