package catchup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

const historyDomain = "ferry/history/v1"

// Past is the node's history.History.
type Past interface {
	Block(ctx context.Context, height uint64) (*ledgerv1.Block, error)
	Leaf(ctx context.Context, height uint64) (route.Hash, error)
	Proved(ctx context.Context, first, last uint64) []*ledgerv1.Block
	ExpectHole(height uint64) error
	Mend(ctx context.Context, height uint64) error
}

// Backfill copies the history that Level has skipped, and checks that the node's earlier blocks belong to it. It
// returns at once if Level has skipped none. It may run while the ledger makes blocks, and goes on after a crash from
// where it was. It tries until the history is whole, or the context ends.
func (n *Node) Backfill(ctx context.Context) error {
	if err := n.closeGaps(ctx); err != nil {
		return err
	}
	return n.checkSeams(ctx, true)
}

func (n *Node) closeGaps(ctx context.Context) error {
	first, last, found := n.store.Gap()
	if !found {
		return nil
	}
	if len(n.config.Peers.Get()) == 0 {
		return fmt.Errorf("%w: it lacks blocks %d to %d, and has no other node to copy them from",
			ErrBehind, first, last)
	}
	n.config.Logger.Info("copying the history from the other nodes", "from", first, "to", last)
	var foreign uint64
	var holes []uint64
	err := n.persist(ctx, "copy the history", func(s *session) error {
		for first, last, found := n.store.Gap(); found; first, last, found = n.store.Gap() {
			n.giveWay(ctx)
			records, err := s.history(ctx, first, min(last, first+batchBlocks-1))
			if err != nil {
				records, err = s.scarceHistory(ctx, first, last, err)
			}
			if err != nil {
				return err
			}
			if !n.ownLeadsTo(records[0]) {
				foreign = first - 1
				return nil
			}
			if err := n.store.Backfill(records); err != nil {
				return err
			}
			if store.IsHole(records[0]) && n.config.Past != nil {
				holes = append(holes, first)
			}
		}
		// A lone copy of a block that the catalog does not list is proved by the next block.
		for _, height := range slices.Backward(holes) {
			if err := n.config.Past.Mend(ctx, height); err != nil {
				return err
			}
		}
		n.config.Logger.Info("copied the history")
		return nil
	})
	if foreign > 0 {
		return foreignError(foreign)
	}
	return err
}

// giveWay leaves the machine to new blocks, since the ledger needs this node's vote before its history.
func (n *Node) giveWay(ctx context.Context) {
	for range longestWay / firstRetry {
		if n.config.IsBehind == nil || !n.config.IsBehind() || !wake.Sleep(ctx, firstRetry) {
			return
		}
	}
}

// scarceHistory follows the failure of a batch. It returns blocks that the catalog proves, or else a hole.
func (s *session) scarceHistory(ctx context.Context, first, last uint64, failure error) ([]*ledgerv1.Block, error) {
	past := s.config.Past
	if past == nil {
		return s.pastDamage(ctx, first, failure)
	}
	if proved := past.Proved(ctx, first, last); len(proved) > 0 {
		return proved, nil
	}
	hole, err := s.pastDamage(ctx, first, failure)
	if err != nil {
		return nil, err
	}
	return hole, past.ExpectHole(first)
}

const startAfresh = "move its data directory and its watermark aside, keep them, and start it again"

func foreignError(height uint64) error {
	return fmt.Errorf("its block %d is of another history than the other nodes': if theirs is the true one, %s", height,
		startAfresh)
}

// ownLeadsTo is false if the block before one that the peers agree on is of another history. An earlier release
// may have copied the state, and noted no seam.
func (n *Node) ownLeadsTo(agreed *ledgerv1.Block) bool {
	own, _ := n.store.Block(agreed.GetHeight() - 1) // It may be damaged, or in the archive.
	return own == nil || Follows(own, agreed) == nil
}

// history returns one or more attested records from first on, which enough peers agree on.
func (s *session) history(ctx context.Context, first, last uint64) ([]*ledgerv1.Block, error) {
	return fromAny(ctx, s, func(ctx context.Context, source *link) ([]*ledgerv1.Block, error) {
		response, err := s.readAgreed(ctx, source, first, last)
		if err != nil {
			return nil, err
		}
		records := response.GetRecords()
		if len(response.GetRoot()) == 0 {
			return s.withoutRoot(ctx, first, records)
		}
		root, err := route.DecodeTrustRoot(response.GetRoot())
		if err != nil {
			return nil, err
		}
		if bare := slices.IndexFunc(records, isBare); bare == 0 {
			return records[:1], s.confirmBare(ctx, source, first, records[0])
		} else if bare > 0 {
			records = records[:bare]
		}
		return records, s.successionBy(func(height uint64) (*ledgerv1.Block, error) {
			next, err := s.readAgreed(ctx, source, height, height)
			if err != nil {
				return nil, err
			}
			return next.GetRecords()[0], nil
		}).verifyFrom(root, first, records)
	})
}

// readAgreed returns one or more of a peer's records from first on, if enough peers have the same but for their
// attestations.
func (s *session) readAgreed(
	ctx context.Context, source *link, first, last uint64,
) (*catchupv1.ReadHistoryResponse, error) {
	response, err := source.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: first, Last: last})
	if err != nil {
		return nil, err
	}
	records, digest := response.GetRecords(), newHistoryDigest(response.GetRoot())
	end := first + uint64(len(records)) - 1
	if end < first || end > last {
		return nil, fmt.Errorf("it gave %d records for blocks %d to %d", len(records), first, last)
	}
	for _, record := range records {
		event.Bound(record)
		digest.add(record)
	}
	return response, s.confirm(ctx, source, claim{digest[:], func(ctx context.Context, peer *link) ([]byte, error) {
		response, err := peer.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: first, Last: end, DigestOnly: true})
		return response.GetDigest(), err
	}})
}

// historyDigest covers a trust root and then what all nodes have alike of each record. Which validators
// signed it, and how long it took, differ from node to node.
type historyDigest route.Hash

func newHistoryDigest(root []byte) historyDigest {
	return sha256.Sum256(append([]byte(historyDomain), root...))
}

func (d *historyDigest) add(record *ledgerv1.Block) {
	d.addLeaf(catalog.Leaf(record))
}

func (d *historyDigest) addLeaf(leaf route.Hash) { *d = sha256.Sum256(append(d[:], leaf[:]...)) }
