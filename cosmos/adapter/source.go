package adapter

import (
	"context"
	"crypto/sha256"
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

func (s *source) leaf(ctx context.Context, trusted *types.Header, key []byte) ([]byte, error) {
	hash := sha256.Sum256(slices.Concat(trusted.AppHash, key))
	name := string(hash[:])
	value, err, _ := s.asking.Do(name, func() (any, error) {
		if value, known := s.leaves.Get(name); known {
			return value, nil
		}
		value, err := s.node.Leaf(ctx, trusted, key)
		if err == nil && len(value) <= recentLeafBytes {
			s.leaves.Add(name, value)
		}
		return value, err
	})
	return value.([]byte), err
}
