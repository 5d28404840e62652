package process

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// A dismissalNote is what a node keeps on its disk, and leaves with its siblings, since a warm start asks no member.
// It has a dismissal, which each reader checks anew, or the operator's word against some, or both.
type dismissalNote struct {
	Member string   `json:"member,omitempty"`
	Shown  [][]byte `json:"shown,omitempty"`
	// Overruled has the sentences of dismissals, each of which names its settlement or its generation.
	Overruled []string `json:"overruled,omitempty"`
	Node      string   `json:"node,omitempty"`
	Signature []byte   `json:"signature,omitempty"`
}

func (p *process) overrulingOf(sentences []string) []byte {
	return fmt.Appendf(nil, "ferry/overruled/v1 %q %q %d %q",
		p.Network.Name, p.Ledger.Name, p.Ledger.GenesisUnixMS, sentences)
}

func notesIn(untrusted [][]byte) []dismissalNote {
	notes := make([]dismissalNote, len(untrusted))
	for i, encoded := range untrusted {
		_ = json.Unmarshal(encoded, &notes[i]) // What is no note proves nothing.
	}
	return notes
}

// notesAt returns those in any data directory of a node's ledger.
func notesAt(p *process, dir string) (untrusted [][]byte) {
	return sighting.Config{File: filepath.Join(dir, sightingsFile), Ledger: p.Ledger.Name}.OwnDismissals()
}

// overruledIn returns the sentences that this node or a sound validator of a root holds void, each with its signers.
func (w witnesses) overruledIn(root route.TrustRoot, notes []dismissalNote) map[string][]string {
	nodes, told := w.place().Ledger.Nodes, map[string][]string{}
	for _, note := range notes {
		at := slices.IndexFunc(nodes, func(node netfile.Node) bool { return node.Name == note.Node })
		if at < 0 || !ed25519.Verify(nodes[at].Key[:], w.overrulingOf(note.Overruled), note.Signature) {
			continue
		}
		for _, sentence := range note.Overruled {
			if !slices.Contains(told[sentence], note.Node) {
				told[sentence] = append(told[sentence], note.Node)
			}
		}
	}
	maps.DeleteFunc(told, func(_ string, by []string) bool {
		return !slices.Contains(by, w.Name) && !w.includeSoundSeat(root, nodes, by)
	})
	return told
}

// includeSoundSeat reports whether some of the ledger's nodes must. Any number of spares may lie, so they either
// outnumber the spares and the faulty validators together, or have proved enough seats. Those proofs are the ones that
// they last gave this node, since any in a note would be void after a rotation.
func (p *process) includeSoundSeat(root route.TrustRoot, nodes []netfile.Node, some []string) bool {
	set := light.SetOf(root)
	if spares := max(0, len(nodes)-len(quorum.Validators(root.Data))); len(some) >= spares+set.Enough() {
		return true
	}
	kept := comet.Config{Disk: cmp.Or(p.Disk, vfs.Default), Watermark: p.Layout.Watermark(p.Name)}
	for _, node := range nodes {
		if slices.Contains(some, node.Name) {
			set = set.With(light.Node{Name: node.Name, Key: node.Key}, kept.ProofsOf(node.Key))
		}
	}
	return set.Vouch(some...)
}

// heedNotes takes the word of this node's operator, or that of over a third of the validators', and then any dismissal.
// A word that it takes from the others becomes its own, since theirs counts only until they are replaced.
func (w witnesses) heedNotes(tip hindsight.Tip, untrusted [][]byte) (dismissal error) {
	notes, adopted := notesIn(untrusted), false
	for sentence, by := range w.overruledIn(tip.Root, notes) {
		_, known := w.Latest.void.LoadOrStore(sentence, true)
		adopted = adopted || !slices.Contains(by, w.Name) && !known
	}
	if adopted {
		if err := w.leave(context.Background(), dismissalNote{}); err != nil {
			w.Logger.Warn("cannot store the overruling of a dismissal", "error", err)
		}
	}
	for _, note := range notes {
		if !route.ValidName(note.Member) {
			continue // No operator could name it, to overrule it.
		}
		if err := w.heed(tip, note.Member, sighting.Bounded(note.Shown)); err != nil {
			dismissal = cmp.Or(dismissal, fmt.Errorf("%w, as a node of %.64q has shown", err, note.Member))
		}
	}
	return dismissal
}

// noteOf has only as much of an answer as the dismissal takes.
func (w witnesses) noteOf(tip hindsight.Tip, member string, shown [][]byte) dismissalNote {
	for i := range slices.Backward(shown) {
		if less := slices.Delete(slices.Clone(shown), i, i+1); w.heed(tip, member, less) != nil {
			shown = less
		}
	}
	return dismissalNote{Member: member, Shown: shown}
}

// overrule voids the dismissals that some members have shown. It returns once that is on the disk.
func (p *process) overrule(members []string) error {
	voided := false
	for _, member := range members {
		if sentence, shown := p.Latest.shown.Load(member); shown {
			p.Latest.void.Store(sentence, true)
			voided = true
		}
	}
	if !voided {
		return nil
	}
	return p.leave(context.Background(), dismissalNote{})
}

// leave adds to the node's one note all that it holds void, and a dismissal unless that is zero. It needs no sibling to
// take the note. One that is away copies it when it starts.
func (p *process) leave(ctx context.Context, dismissal dismissalNote) error {
	p.Latest.noting.Lock()
	defer p.Latest.noting.Unlock()
	var note dismissalNote
	_ = json.Unmarshal(bookOf(p).OwnDismissal(), &note) // Usually there is none.
	if !ed25519.Verify(p.PrivateKey.Public().(ed25519.PublicKey), p.overrulingOf(note.Overruled), note.Signature) {
		note.Overruled = nil // The file may have been copied from a faulty sibling.
	}
	if dismissal.Member != "" {
		note.Member, note.Shown = dismissal.Member, dismissal.Shown
	}
	for sentence := range p.Latest.void.Range {
		if !slices.Contains(note.Overruled, sentence.(string)) {
			note.Overruled = append(note.Overruled, sentence.(string))
		}
	}
	note.Node, note.Signature = p.Name, ed25519.Sign(p.PrivateKey, p.overrulingOf(note.Overruled))
	encoded, _ := json.Marshal(note) // Every field has a type that marshals.
	err := bookOf(p).KeepOwnDismissal(encoded)
	p.withSiblings(ctx, func(ctx context.Context, node ledger.Node) {
		_ = sighting.Dismiss(ctx, node, p.PrivateKey, encoded)
	})
	return err
}

// allNotes returns this node's, and those of the siblings that answer.
func (p *process) allNotes(ctx context.Context) [][]byte {
	var mu sync.Mutex
	untrusted := bookOf(p).OwnDismissals()
	p.withSiblings(ctx, func(ctx context.Context, node ledger.Node) {
		theirs, _ := sighting.Dismissals(ctx, node, p.PrivateKey, p.Ledger.Name, nil)
		mu.Lock()
		defer mu.Unlock()
		untrusted = append(untrusted, theirs...)
	})
	return untrusted
}

func (p *process) withSiblings(ctx context.Context, ask func(context.Context, ledger.Node)) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*sighting.VigilPatience)
	defer cancel()
	var asking sync.WaitGroup
	for _, node := range ledger.NodesOf(p.place().Ledger) {
		if node.Name != p.Name {
			asking.Go(func() { ask(ctx, node) })
		}
	}
	asking.Wait()
}

const ownDisk = "its own disk"

func (w witnesses) askOwnDisk(_ context.Context, tip hindsight.Tip) ([][]byte, error) {
	return nil, w.heedNotes(tip, w.ownNotes(tip))
}
