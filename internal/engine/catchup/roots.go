package catchup

import (
	"cmp"
	"errors"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// succession is that of the store's state.
func (n *Node) succession() Succession {
	s := Succession{Verifiers: n.config.Verifiers, Genesis: n.config.GenesisRoot, Proved: n.rotation}
	state := n.store.Final()
	defer state.Release()
	if state.Height() > 0 {
		s.Registry = n.config.RegistryOf(state)
	}
	return s
}

// successionBy is for blocks that the store's state may not reach.
func (n *Node) successionBy(proved func(height uint64) (*ledgerv1.Block, error)) Succession {
	return Succession{Verifiers: n.config.Verifiers, Proved: proved}
}

// RootAt returns the validators in office at a block, up to the one after the store's last.
func (n *Node) RootAt(height uint64) (route.TrustRoot, error) { return n.succession().RootAt(height) }

// RetiredAfter returns the sets of validators that have handed over after a block, the last first. If it cannot read
// one, it fails, and returns the others.
func (n *Node) RetiredAfter(height uint64) (retired []route.TrustRoot, failure error) {
	defer kv.Catch(&failure)
	s := n.succession()
	if s.Registry == nil {
		return nil, nil
	}
	for _, rotation := range slices.Backward(s.Registry.Rotations) {
		if rotation <= height {
			break
		}
		root, err := s.RootAt(rotation)
		if failure = cmp.Or(failure, err); err == nil {
			retired = append(retired, root)
		}
	}
	return retired, failure
}

// Unseated returns the validators that each committed reseating has replaced, by its height.
func (n *Node) Unseated() (former map[uint64]route.TrustRoot, failure error) {
	defer kv.Catch(&failure)
	s := n.succession()
	if s.Registry == nil {
		return nil, nil
	}
	former = map[uint64]route.TrustRoot{}
	for _, height := range s.Registry.Rotations {
		record, err := n.rotation(height)
		if _, reseated := generation.ReseatedBy(record); reseated {
			former[height], err = s.RootAt(height)
		}
		failure = errors.Join(failure, err)
	}
	return former, failure
}

// rootInOffice is the one that attests the block after a height. Validators that an order has seated are in office
// before they have attested anything, or readers would go back to those that they replace.
func (n *Node) rootInOffice(attested uint64) (route.TrustRoot, error) {
	if base := n.config.Generation.Height; attested < base && base == n.store.Height() {
		record, _ := n.record(base) // RootAt meets the same damage.
		if root, reseated := generation.ReseatedBy(record); reseated {
			return root, nil
		}
	}
	return n.RootAt(attested + 1)
}

// rotation returns at least the statements and the attestation of a block that has one.
func (n *Node) rotation(height uint64) (*ledgerv1.Block, error) {
	record, err := n.record(height)
	if (errors.Is(err, store.ErrNoBlock) || errors.Is(err, store.ErrCorrupt)) && n.config.Kept != nil {
		return n.config.Kept(height)
	}
	return record, err
}

// record returns that of a committed block, attested or not.
func (n *Node) record(height uint64) (*ledgerv1.Block, error) {
	if height > n.store.Attested() {
		return n.store.Logged(height)
	}
	return n.store.Block(height)
}

// Verify checks the attestation of a record of one of the store's heights. The caller proves the record itself.
func (n *Node) Verify(record *ledgerv1.Block) (err error) {
	defer kv.Catch(&err)
	return n.succession().Verify(record)
}
