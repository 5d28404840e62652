package adapter

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

const (
	// Leaves are remembered up to the size of a page, since each of its keys would ask for it again.
	recentLeaves, recentLeafBytes = 2048, 12 << 10
	// recentHeaders is also how far behind its tip a source reads a state.
	recentHeaders = 1024
)

// A source is a full node, of which only what it proves is believed. It is safe for concurrent use.
type source struct {
	node            *link.Node
	network, ledger string
	interval        time.Duration
	broker          *broker.Broker

	// headers are by their hash, and leaves by a hash of their state and key. So neither is ever out of date.
	headers *lru.Cache[string, *types.Header]
	leaves  *lru.Cache[string, []byte]
	asking  singleflight.Group
}

func dial(spec chain.Spec, settings map[string]string) (*source, error) {
	node, err := link.Dial(settings[SettingRPC], settings[SettingGRPC])
	if err != nil {
		return nil, err
	}
	// These fail only for a size below 1.
	headers, _ := lru.New[string, *types.Header](recentHeaders)
	leaves, _ := lru.New[string, []byte](recentLeaves)
	return &source{
		node: node, network: spec.Network, ledger: spec.Ledger, interval: spec.Interval, broker: spec.NewBroker(),
		headers: headers, leaves: leaves,
	}, nil
}

// unproven unwinds a reader, which has no other way to fail.
type unproven struct{ err error }

// read runs a reader on the store that a header proves. It ends the reader at the first leaf that is not proven.
func (s *source) read(ctx context.Context, trusted *types.Header, reader func(ferry.Stored) error) (err error) {
	defer func() {
		switch caught := recover().(type) {
		case nil:
		case unproven:
			err = caught.err
		default:
			panic(caught)
		}
	}()
	return reader(func(key []byte) []byte {
		value, err := s.leaf(ctx, trusted, key)
		if err != nil {
			panic(unproven{err})
		}
		return value
	})
}

// errAbandoned is the end of a request whose reader has given up. The others who shared it ask again.
var errAbandoned = errors.New("the reader that asked has given up")

func (s *source) leaf(ctx context.Context, trusted *types.Header, key []byte) ([]byte, error) {
	named := slices.Concat(trusted.AppHash, key)
	hash := sha256.Sum256(named)
	name, key := string(hash[:]), named[len(trusted.AppHash):] // A request may outlast its reader's own bytes.
	for ctx.Err() == nil {
		if value, known := s.leaves.Get(name); known {
			return value, nil
		}
		select {
		case answer := <-s.asking.DoChan(name, func() (any, error) { return s.ask(ctx, trusted, name, key) }):
			if !errors.Is(answer.Err, errAbandoned) {
				return answer.Val.([]byte), answer.Err
			}
		case <-ctx.Done():
		}
	}
	return nil, fmt.Errorf("the node has given no proof of its state at height %d: %w", trusted.Height-1, ctx.Err())
}

func (s *source) ask(ctx context.Context, trusted *types.Header, name string, key []byte) ([]byte, error) {
	value, err := s.node.Leaf(ctx, trusted, key)
	// gRPC and the node may see a deadline pass before its context does.
	deadline, timed := ctx.Deadline()
	if err != nil && (ctx.Err() != nil || timed && !time.Now().Before(deadline)) {
		return nil, errAbandoned
	}
	if err == nil && len(value) <= recentLeafBytes {
		s.leaves.Add(name, value)
	}
	return value, err
}
