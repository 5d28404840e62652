package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// RootAt returns the trust root that attests a block, up to the one after the store's last.
func (n *Node) RootAt(height uint64) (route.TrustRoot, error) {
	state := n.store.Final()
	defer state.Release()
	if state.Height() == 0 {
		return n.config.GenesisRoot, nil
	}
	registered := n.config.RegistryOf(state)
	earlier, _ := slices.BinarySearch(registered.Rotations, height)
	switch earlier {
	case len(registered.Rotations):
		return registered.Root, nil
	case 0:
		return n.config.GenesisRoot, nil
	}
	rotation, err := n.rotation(registered.Rotations[earlier-1])
	if err != nil {
		return route.TrustRoot{}, err
	}
	return rootAfter(rotation, route.TrustRoot{})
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

// rootAfter returns the root that attests the next block, given the one that attests this.
func rootAfter(record *ledgerv1.Block, root route.TrustRoot) (route.TrustRoot, error) {
	for _, statement := range record.GetStatements() {
		if bytes.HasPrefix(statement, []byte(route.RotationTopic)) {
			claim, err := route.DecodeClaim(route.RotationTopic, statement)
			if err != nil {
				return root, err
			}
			return route.DecodeTrustRoot(claim.Value)
		}
	}
	return root, nil
}

// Verify checks that a record of one of the store's heights is attested by the validators of its time.
func (n *Node) Verify(untrusted *ledgerv1.Block) (err error) {
	defer kv.Catch(&err)
	root, err := n.RootAt(untrusted.GetHeight())
	if err != nil {
		return err
	}
	return n.verify(root, untrusted.GetHeight(), []*ledgerv1.Block{untrusted})
}

// verify checks that the records are of consecutive blocks from first on, each attested by the root of its time.
func (n *Node) verify(trusted route.TrustRoot, first uint64, untrusted []*ledgerv1.Block) error {
	for i, record := range untrusted {
		height := first + uint64(i)
		attested, err := n.attested(trusted, height, record)
		if err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		if record.GetHeight() != height || attested.Height != height ||
			attested.Commitment != event.CommitmentOf(record) {
			return fmt.Errorf("block %d is not what its validators attested", height)
		}
		if trusted, err = rootAfter(record, trusted); err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
	}
	return nil
}
