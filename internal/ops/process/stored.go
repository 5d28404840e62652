package process

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/host/recall"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrNewerRules refuses a copy that only a later program can read.
var ErrNewerRules = comet.ErrNewerRules

// Stored is a ledger as a backup or its archive has it. It is a proof.Ledger, for one goroutine.
type Stored struct {
	// View reads the state after the last block.
	*broker.View
	Height uint64
	// Doubt, if set, says why the archive may lack the last blocks.
	Doubt   error
	Lineage Lineage

	name string
	// question has no asker if no node's key is on this machine.
	question inquiry
	blocks   *store.Store
	past     *history.History
	// logged has the attested blocks that are in the store's log alone.
	logged map[uint64]*ledgerv1.Block
}

// ReadStored lends a ledger that need not be running. from is a backup, a stopped node's data directory, or as in a
// Source the archive. Reading the archive takes the key of one of the ledger's nodes.
func ReadStored(
	ctx context.Context, config Config, network *netfile.Network, l *netfile.Ledger, from string,
	use func(*Stored) error,
) (err error) {
	if !l.Traits().Consensus {
		return hint.Next(fmt.Errorf("ledger %s does not run on CometBFT, so no copy of it can be read", l.Name),
			"start its node, and ask that")
	}
	s, p := &Stored{name: l.Name}, &process{Config: config, Network: network}
	p.Ledger = l
	local, noKey := localNodes(config, network, l, new(Nodes))
	if noKey == nil {
		p = local[0]
	}
	archived, err := isArchive(p, from)
	if err != nil {
		return err
	}
	if s.Lineage.from = from; archived {
		s.Lineage.from = "the archive"
		if noKey != nil {
			return noKey
		}
		source := Source{From: from, SkipHistory: true}
		if from, err = os.MkdirTemp("", "ferry-archive-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(from)) }()
		unsigned := func(uint64, route.Hash) bool { return false }
		rebuilt, err := rebuild(ctx, p, from, unsigned, source, reading{})
		if err != nil {
			return err
		}
		s.Doubt = rebuilt.Doubt
	}
	defer func() { err = errors.Join(err, handDirBack(from)) }()
	cfg := storedConfig(p)
	cfg.DataDir = from
	if s.question.data, err = comet.EndOf(cfg); errors.Is(err, ErrNewerRules) {
		return hint.Next(err, "the copy is sound, so run this again with that build")
	} else if err != nil || s.question.data.Height == 0 {
		return hint.Next(errors.Join(fmt.Errorf("%s gives no block of ledger %s", from, l.Name), err),
			"name a directory that `ferry backup` has made and this user may write, or the ledger's archive")
	}
	s.Lineage.end, s.Lineage.known = s.question.data.Place, s.question.data.Generation
	s.Lineage.isRehearsed = s.Lineage.known.Rehearsal
	for _, node := range local {
		own, err := generation.Read(vfs.Default, node.Layout.NodeState(node.Name))
		if err != nil {
			return err
		}
		s.Lineage.known = generation.Latest(s.Lineage.known, own)
		s.Lineage.isRehearsed = s.Lineage.isRehearsed || own.Rehearsal
	}
	if noKey == nil {
		p.learnMembers(s.question.data.Registry)
	}
	if archived {
		if err := restoreSightings(ctx, p, nil, from, true); err != nil {
			return err
		}
	}
	if s.blocks, err = openBlocks(from); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.blocks.Close()) }()
	var old history.Config
	if noKey == nil && s.blocks.Lacking(1) <= s.blocks.Attested() {
		if old, err = historyOf(p); err != nil {
			return err
		}
	}
	old.IndexDir, old.NotesDir, old.Siblings = "", "", nil
	if s.past, err = history.OpenIdle(old, s.blocks, slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	defer s.past.Close()
	if _, last, found := s.blocks.Gap(); found && old.Archive != nil {
		if err := s.past.Cover(last); err != nil {
			return err
		}
	}
	defer kv.Catch(&err)
	state := s.blocks.Final()
	defer state.Release()
	s.View = viewOf(p, state)
	if noKey == nil {
		s.question.asker, s.question.archiveRead, s.question.notes = p, archived, notesAt(p, from)
	}
	s.Height, s.logged = state.Height(), comet.AttestedInLog(s.blocks)
	return use(s)
}

// Block returns one from 1 to Height. The last may have no attestation.
func (s *Stored) Block(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	if record := s.logged[height]; record != nil {
		return record, nil
	} else if height > s.blocks.Attested() {
		record, err := s.blocks.Logged(height)
		if err == nil {
			record.Attestation = nil
		}
		return record, err
	}
	return s.past.Block(ctx, height)
}

// Since returns the first block that may be from a time on, or else the one after Height.
func (s *Stored) Since(ctx context.Context, timeMs int64) (uint64, error) {
	if timeMs == 0 {
		return 1, nil
	}
	return firstSince(timeMs, s.Height, func(height uint64) (int64, error) {
		block, err := s.Block(ctx, height)
		return block.GetTimeUnixMs(), err
	})
}

// firstSince takes a lost block to be as late as the next that is kept.
func firstSince(timeMs int64, last uint64, timeOf func(height uint64) (int64, error)) (uint64, error) {
	low, high := uint64(1), last+1
	for low < high {
		middle := low + (high-low)/2
		kept := middle
		ms, err := timeOf(kept)
		for history.IsLost(err) && kept+1 < high {
			kept++
			ms, err = timeOf(kept)
		}
		switch {
		case err != nil && !history.IsLost(err):
			return 0, err
		case err == nil && ms < timeMs:
			low = kept + 1
		default:
			high = middle
		}
	}
	return low, nil
}

// EndedIn lists those of a block's calls that a request asks for, which names its service alone.
func (s *Stored) EndedIn(block *ledgerv1.Block, req *ferryv1.ListCallsRequest) ([]*ferryv1.EndedCall, error) {
	return gateway.EndedIn(s.name, req, block)
}

// Name is the ledger's.
func (s *Stored) Name() string { return s.name }

// Lookup finds calls by their keys.
func (s *Stored) Lookup(ctx context.Context, req *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	settled := recall.New(s.name, func(timeMs int64) (uint64, error) { return s.Since(ctx, timeMs) })
	blocks := func(height uint64) (*ledgerv1.Block, error) { return s.Block(ctx, height) }
	found := new(ledgerv1.LookupResponse)
	for _, call := range req.GetCalls() {
		service := call.GetService()
		status, err := settled.Complete(blocks, s.Height, service, s.LookupKey(service, call.GetKey()))
		if err != nil {
			return nil, err
		}
		found.Calls = append(found.Calls, status)
	}
	return found, nil
}

// Registry is that of the last block.
func (s *Stored) Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	return &ledgerv1.RegistryResponse{Registry: s.View.Registry().Encode()}, nil
}

// Follow gives whole blocks, each with its attestation.
func (s *Stored) Follow(
	ctx context.Context, req *ledgerv1.FollowRequest, each func(*ledgerv1.FollowResponse) error,
) error {
	for height := req.GetFrom(); height <= req.GetTo(); height++ {
		if height > s.Height {
			return fmt.Errorf("this copy of %s ends at block %d", s.name, s.Height)
		}
		block, err := s.Block(ctx, height)
		if err == nil && len(block.GetAttestation()) == 0 {
			err = fmt.Errorf("this copy of %s ends before block %d was attested", s.name, height)
		}
		if err == nil {
			err = each(&ledgerv1.FollowResponse{Block: block})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
