package comet

import (
	"crypto"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	reseatSeedDomain = "ferry/reseat-seed/v1"
	// orderFile is in a data directory, and has the last order that was carried out on it.
	orderFile = "order.json"
)

// ErrFormerSet refuses an order. Readers and peers would follow the rotation by which those validators once left.
var ErrFormerSet = errors.New("those very validators have held office before, so one of them needs a new key")

// Reseat adds the block that carries out an order to a stopped node's data, unless that ends with it. root is that of
// the order's validators. Data that ends alike gets the same block. EndOf must have run any block that was decided.
func Reseat(cfg Config, order *generation.Reseating, root route.TrustRoot) (err error) {
	if cfg.generation, err = generation.Read(cfg.Disk, cfg.DataDir); err != nil {
		return err
	}
	return withData(&cfg, func(s atRest) error {
		last, err := s.last()
		if done, reseated := generation.ReseatedBy(last); err != nil || reseated && done.Equal(root) {
			return err
		}
		x := &execution{executor: newExecutor(&cfg), draft: s.blocks.Begin(), last: last}
		defer x.draft.Abandon()
		height := x.draft.Height()
		if err := x.broker.MayRun(x.draft, height); err != nil {
			return fmt.Errorf("that takes the nodes' program: %w", err)
		}
		if err := checkOrder(&cfg, order, root, x.broker.View(x.draft).Registry()); err != nil {
			return err
		}
		if hasHeldOffice(&cfg, s.blocks, root, x.broker.View(x.draft).Registry()) {
			return ErrFormerSet
		}
		encoded, _ := json.Marshal(order) // It was read from JSON.
		if err := files.Replace(cfg.Disk, filepath.Join(cfg.DataDir, orderFile), encoded); err != nil {
			return err
		}
		// The last statement is salted, and only the ledger's nodes have seen it.
		seed := sha256.Sum256(append([]byte(reseatSeedDomain), last.Statements[len(last.Statements)-1]...))
		stamp := time.UnixMilli(last.GetTimeUnixMs() + 1)
		empty := &content{
			manifest: newManifest(int64(height), stamp, broker.Proposal{Seed: route.Seed(seed)}, encodedRiders{}),
		}
		signedBy := func(key registry.Key) bool { return order.SignedBy(identity.PublicKey(key)) }
		if err := errors.Join(x.begin(empty), x.block.Reseat(root, signedBy)); err != nil {
			return err
		}
		block, err := x.advance(empty)
		if err != nil {
			return err
		}
		record := block.record
		record.Statements = slices.Insert(record.Statements, len(record.Statements)-1, order.Statement(height))
		record.CutUnixUs, record.Attestation = stamp.UnixMicro(), catchup.Note(root, last)
		block.draft.Seal()
		return s.blocks.Commit(record)
	})
}

// hasHeldOffice goes by the blocks that the node has. The admin's command has gone by its network file.
func hasHeldOffice(cfg *Config, blocks *store.Store, root route.TrustRoot, current *registry.Registry) bool {
	return root.Equal(cfg.Genesis.Root) || slices.ContainsFunc(current.Rotations, func(height uint64) bool {
		rotation, _ := storedBlock(blocks, height)
		seated, _ := catchup.RootAfter(rotation, route.TrustRoot{})
		return seated.Equal(root)
	})
}

// unseated is a hindsight.Chain's.
func (n *node) unseated() (tips []hindsight.Tip) {
	if n.cfg.generation.IsZero() {
		return nil
	}
	former, _ := n.catchup.Unseated() // A block that cannot be read is passed over, as in any comparison.
	for height, root := range former {
		tips = append(tips, hindsight.Tip{Height: height - 1, GenesisMs: n.cfg.GenesisTime.UnixMilli(), Root: root})
	}
	return tips
}

// KeysIn returns those of a directory's validator keys that can be read.
func KeysIn(dir string) []crypto.Signer {
	held := newValidatorKeys(dir)
	_ = held.refresh() // The seating logs what cannot be read.
	return slices.Collect(maps.Values(held.keys))
}

// keptOrder returns nil unless one was carried out on this node's data.
func (c *Config) keptOrder() (order *generation.Reseating) {
	if encoded, err := files.Read(c.Disk, filepath.Join(c.DataDir, orderFile)); err != nil ||
		json.Unmarshal(encoded, &order) != nil {
		return nil
	}
	return order
}

// isUnseatedBy reports whether the admins have signed an order that replaces the validators of this node's state.
func (n *node) isUnseatedBy(untrusted *generation.Reseating) bool {
	if untrusted == nil || n.ballot == nil || n.chain.height() == 0 {
		return false
	}
	state := n.disk.store.Tip()
	defer state.Release()
	return checkOrder(n.cfg, untrusted, route.TrustRoot{}, n.chain.executor.broker.View(state).Registry()) == nil
}

func checkOrder(cfg *Config, order *generation.Reseating, root route.TrustRoot, current *registry.Registry) error {
	signers, enough := current.Approvers(func(key registry.Key) bool { return order.SignedBy(identity.PublicKey(key)) })
	switch {
	case order.Network != cfg.Network || order.Ledger != cfg.Ledger || order.GenesisMs != cfg.GenesisTime.UnixMilli():
		return fmt.Errorf("it is for another ledger: %.80q of network %.80q", order.Ledger, order.Network)
	case root.Equal(current.Root):
		return errors.New("its validators are in office already")
	case !order.Replaces(current.Root):
		var keys []string
		for _, key := range quorum.Validators(current.Root.Data) {
			keys = append(keys, identity.PublicKey(key).String())
		}
		return fmt.Errorf("it replaces the validators %.80q, and those of this data are %s: if those are the "+
			"latest, run `ferry trust %s --fingerprint %[2]s` on the admin's machine, with `--validators %[4]s` if "+
			"no node with data runs, and write another order",
			order.From, light.Fingerprint(current.Root), cfg.Ledger, strings.Join(keys, ","))
	case !enough:
		return fmt.Errorf("%d of the ledger's admins have signed it, and %d must", len(signers), current.Need())
	}
	return nil
}

// followReseating has the validators that an order has seated attest its block, and any before it that the former ones
// never did.
func (c *chain) followReseating() {
	if root, reseated := generation.ReseatedBy(c.last); reseated {
		for _, block := range c.unattested {
			if block.root = root; block.height() < c.height() && block.attestation == nil && rotates(block.record) {
				block.attestation = generation.AttestAsNobody(block.record)
			}
		}
	}
}
