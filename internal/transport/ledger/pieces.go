package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
)

const (
	// maxBlockBytes stops nodes that send pieces without end. No engine can store a record this large.
	maxBlockBytes = 4 << 30
	// loneBytes is how much more of a block a client takes from one node than enough nodes have sent.
	loneBytes = 64 << 20
	// pieceBytes is what keeping a piece costs, beside its content.
	pieceBytes   = 64
	sectionCount = 6
)

var errLarge = errors.New("the block is too large to take from one node alone")

type blockStream = ledgerv1connect.LedgerServiceFollowClientStream

// A gauge is told the size of a block's pieces so far. It returns once the next may be taken, or why none may.
type gauge func(size int64) error

type meterKey struct{}

// Metered has Follow tell meter the size of each piece of a large block, as it comes from any node.
func Metered(ctx context.Context, meter func(bytes int)) context.Context {
	return context.WithValue(ctx, meterKey{}, meter)
}

// metered is for one node's copy of one block.
func (room gauge) metered(ctx context.Context) gauge {
	meter, set := ctx.Value(meterKey{}).(func(int))
	if !set {
		return room
	}
	var told int64
	return func(size int64) error {
		meter(int(size - told))
		told = size
		return cmp.Or(ctx.Err(), room(size))
	}
}

// alone is the gauge for a block that only one node is sending.
func (c *Client) alone(size int64) error {
	if size > loneBytes && c.Witnesses() > 1 {
		return errLarge
	}
	return nil
}

// A lockstep keeps the nodes that send one block close together, so that a liar cannot fill the client's memory.
type lockstep struct {
	client *Client
	mu     sync.Mutex
	// sizes are by node, and grown is closed and replaced when one grows.
	sizes []int64
	grown chan struct{}
}

func (c *Client) newLockstep() *lockstep {
	return &lockstep{client: c, sizes: make([]int64, len(c.nodes)), grown: make(chan struct{})}
}

func (l *lockstep) gauge(ctx context.Context, node int) gauge {
	return func(size int64) error {
		for ctx.Err() == nil {
			borneOut, grown := l.note(node, size)
			if size <= borneOut+loneBytes {
				return nil
			}
			select {
			case <-grown:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	}
}

func (l *lockstep) note(node int, size int64) (borneOut int64, grown <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if size > l.sizes[node] {
		close(l.grown)
		l.sizes[node], l.grown = size, make(chan struct{})
	}
	return l.client.believed(l.sizes), l.grown
}

// receiveBlock joins the pieces of one block.
func (c *Client) receiveBlock(stream blockStream, room gauge) (*ledgerv1.FollowResponse, error) {
	var pieces [sectionCount][][]byte
	for size := int64(0); size < maxBlockBytes; {
		response, err := stream.Receive()
		if err != nil {
			return nil, err
		}
		if response.GetBlock() == nil {
			break
		}
		c.heard.Store(true)
		for i, section := range Sections(response.GetBlock()) {
			switch {
			case response.GetMore() && len(*section) > 0:
				pieces[i], size = append(pieces[i], *section), size+int64(len(*section))+pieceBytes
			case !response.GetMore() && pieces[i] != nil:
				*section = slices.Concat(append(pieces[i], *section)...)
			}
		}
		if !response.GetMore() {
			return response, nil
		}
		if err := room(size); err != nil {
			return nil, err
		}
	}
	return nil, errors.New("the node sent something that is not a block")
}

// Sections returns the fields of a block that hold its events.
func Sections(block *ledgerv1.Block) [sectionCount]*[]byte {
	return [...]*[]byte{&block.Results, &block.Outcomes, &block.Verdicts, &block.Offers, &block.Logs, &block.Notices}
}
