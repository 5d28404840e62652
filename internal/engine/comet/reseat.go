package comet

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

const reseatSeedDomain = "ferry/reseat-seed/v1"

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

func checkOrder(cfg *Config, order *generation.Reseating, root route.TrustRoot, current *registry.Registry) error {
	signers, enough := current.Approvers(func(key registry.Key) bool { return order.SignedBy(identity.PublicKey(key)) })
	switch {
	case order.Network != cfg.Network || order.Ledger != cfg.Ledger || order.GenesisMs != cfg.GenesisTime.UnixMilli():
		return fmt.Errorf("it is for another ledger: %.80q of network %.80q", order.Ledger, order.Network)
	case root.Equal(current.Root):
		return errors.New("its validators are in office already")
	case order.From != light.Fingerprint(current.Root):
		return fmt.Errorf("it replaces the validators %.80q, and those of this data are %s", order.From,
			light.Fingerprint(current.Root))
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
			block.root = root
		}
	}
}
