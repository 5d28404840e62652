package process

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
)

// An appliedProof is shown beside a settlement, whose file may have been signed and never used. It has the words of
// so many of the survivor's nodes that one is sound, which convince any node. Or it has the word of the one node that
// heard as much from nodes which sign nothing.
type appliedProof struct {
	Applied map[identity.PublicKey][]byte `json:"applied"`
}

func (a appliedProof) encode() []byte {
	encoded, _ := json.Marshal(a) // It has only keys and bytes.
	return encoded
}

func signedASettlement(survivor string) string {
	return "their member has signed a settlement with " + survivor
}

// settledWith names one settlement, so that an overruling voids no other.
func settledWith(survivor string, settlement []byte) string {
	digest := sha256.Sum256(settlement)
	return fmt.Sprintf("%s, which has applied it (%x)", signedASettlement(survivor), digest[:16])
}

// settlementIn returns the first change that the node's member has signed for a survivor and nobody has overruled.
func (w witnesses) settlementIn(tip hindsight.Tip, survivor string, untrusted [][]byte) []byte {
	for _, shown := range untrusted {
		change, _, err := registry.DecodeChange(shown)
		if err == nil && w.hasSigned(tip, survivor, change.Settle) &&
			!w.isVoid(dismissedSince(settledWith(survivor, shown)).Error()) {
			return shown
		}
	}
	return nil
}

func (w witnesses) hasSigned(tip hindsight.Tip, survivor string, s *registry.Settlement) bool {
	if tip.Registry == nil || s == nil || s.Peer != w.Ledger.Name || !s.IsSigned(w.Network.Name, survivor) {
		return false
	} else if record := tip.Registry.Member(s.Peer); record != nil {
		return s.Signer == record.Key
	}
	return tip.Registry.IsAdmin(s.Signer)
}

// enoughToAffirm is more of a survivor's nodes than may lie, and no more than run whenever it makes blocks.
func enoughToAffirm(tip hindsight.Tip, survivor *netfile.Ledger) int {
	enough := min(directory.NodeSet(survivor).Enough(), mostSigners)
	if peer := tip.Registry.Peer(survivor.Name); peer != nil {
		return min(enough, enoughToDeny(survivor, peer.Root))
	}
	return enough
}

func (w witnesses) isApplied(tip hindsight.Tip, survivor string, settlement []byte, untrusted [][]byte) bool {
	if settlement == nil {
		return false
	}
	said, peer := sighting.SaidApplied(settlement), w.Latest.withHeard().Ledger(survivor)
	return slices.ContainsFunc(untrusted, func(encoded []byte) bool {
		var proof appliedProof
		if json.Unmarshal(encoded, &proof) != nil || len(proof.Applied) == 0 {
			return false
		}
		hasSaid := func(key identity.PublicKey) bool { return said(key, proof.Applied[key]) }
		lacksWord := func(node netfile.Node) bool { return !hasSaid(node.Key) }
		return hasSaid(identity.Public(w.PrivateKey)) || peer != nil &&
			len(slices.DeleteFunc(slices.Clone(peer.Nodes), lacksWord)) >= enoughToAffirm(tip, peer)
	})
}

// withOwnWord returns a settlement with the node's own word that it was applied.
func (w witnesses) withOwnWord(settlement []byte) [][]byte {
	word := map[identity.PublicKey][]byte{identity.Public(w.PrivateKey): sighting.SignApplied(w.PrivateKey, settlement)}
	return [][]byte{settlement, appliedProof{word}.encode()}
}

// withProof puts a settlement that a node has shown to all the survivor's nodes. It returns that with its proof if
// enough have applied it, and else what was shown.
func (w witnesses) withProof(ctx context.Context, tip hindsight.Tip, survivor string, untrusted [][]byte) [][]byte {
	settlement := w.settlementIn(tip, survivor, untrusted)
	if settlement == nil {
		return untrusted
	}
	peer := w.Latest.withHeard().Ledger(survivor)
	if peer == nil {
		return untrusted
	}
	ctx, cancel := context.WithTimeout(ctx, 3*sighting.VigilPatience)
	defer cancel()
	type answer struct {
		from      identity.PublicKey
		signature []byte
		has       bool
	}
	nodes := ledger.NodesOf(peer)
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			signature, has := sighting.HasApplied(ctx, node, w.PrivateKey, w.Ledger.Name, w.ownRecord(), settlement)
			answers <- answer{node.Key, signature, has}
		}()
	}
	said, enough := sighting.SaidApplied(settlement), enoughToAffirm(tip, peer)
	proof, affirmed := appliedProof{map[identity.PublicKey][]byte{}}, 0
	for left := len(nodes); affirmed+left >= enough && left > 0; left-- {
		a := <-answers
		if a.has {
			affirmed++
		}
		if a.has && said(a.from, a.signature) {
			proof.Applied[a.from] = a.signature
		}
		if len(proof.Applied) == enough {
			return [][]byte{settlement, proof.encode()}
		}
	}
	if affirmed >= enough {
		return w.withOwnWord(settlement)
	}
	return untrusted
}

// ownNotes returns those on the node's disk. Release 0.7.0 kept no proof in the node's own, and overruled all of a
// survivor's settlements at once. So a settlement there stands on the node's word, or else is void.
func (w witnesses) ownNotes(tip hindsight.Tip) [][]byte {
	book := bookOf(w.process)
	notes, own := book.OwnDismissals(), notesIn([][]byte{book.OwnDismissal()})[0]
	settlement := w.settlementIn(tip, own.Member, sighting.Bounded(own.Shown))
	if settlement == nil || len(own.Shown) > 1 || own.Node != w.Name {
		return notes
	}
	anySettlement := dismissedSince(signedASettlement(own.Member)).Error()
	if slices.Contains(own.Overruled, anySettlement) {
		w.Latest.void.Store(dismissedSince(settledWith(own.Member, settlement)).Error(), true)
		return notes
	}
	encoded, _ := json.Marshal(dismissalNote{Member: own.Member, Shown: w.withOwnWord(settlement)}) // as it was read
	return append(notes, encoded)
}

// rumouredSurvivors lists those whose settlements the notes on the node's disk have, with no proof that it can check.
func (w witnesses) rumouredSurvivors(tip hindsight.Tip) (survivors []*netfile.Ledger) {
	for _, note := range notesIn(bookOf(w.process).OwnDismissals()) {
		if w.settlementIn(tip, note.Member, sighting.Bounded(note.Shown)) == nil {
			continue
		}
		if peer := w.Latest.withHeard().Ledger(note.Member); peer != nil {
			survivors = append(survivors, peer)
		}
	}
	return survivors
}
