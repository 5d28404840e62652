// Package carriage is the client of a node's CarriageService, for gateways and relays. Pieces go on connections of
// their own, so no call waits behind one. See journal/documents.md.
package carriage

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/api/ferry/carriage/v1/carriagev1connect"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/wire/document"
)

const (
	// MessageBytes bounds a message that has one piece.
	MessageBytes = document.PartBytes + 1<<10
	// MostPieces bounds one fetch.
	MostPieces = 64
	// linger is how long a connection outlasts its last use.
	linger = time.Minute
	ping   = 25 * time.Second
)

// Service is a node's.
type Service = carriagev1connect.CarriageServiceClient

// Pick turns a fetch's choice into one of n. Each hop names itself, so that their picks are independent.
func Pick(hop string, choice uint32, n int) int {
	sum := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(hop), choice))
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(n))
}

// IsProbe reports whether a fetch is for a manifest alone. That is small, so it takes no place from other lenders'
// fetches while it waits for one that hangs.
func IsProbe(fetch *carriagev1.FetchRequest) bool {
	return fetch.GetFirst() == document.ManifestPiece && fetch.GetCount() == 1
}

// IsSlow reports whether so many pieces have been waited for too long to keep to their path.
func IsSlow(pieces int, waited time.Duration) bool {
	return waited > time.Second+time.Duration(pieces)*100*time.Millisecond
}

// Links has a process's connections for pieces. It is safe for concurrent use.
type Links struct {
	key   ed25519.PrivateKey
	mu    sync.Mutex
	links map[ledger.Node]*link
	// supplies has the *context.CancelFunc of each errandAt that is in progress.
	supplies sync.Map
}

type errandAt struct {
	node   ledger.Node
	errand uint64
}

type link struct {
	*rpc.Client
	users int
	idle  *time.Timer
}

// NewLinks dials nobody.
func NewLinks(key ed25519.PrivateKey) *Links { return &Links{key: key, links: map[ledger.Node]*link{}} }

// Close breaks the connections. It comes after the last use.
func (all *Links) Close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, l := range all.links {
		l.idle.Stop()
		l.Close()
	}
	clear(all.links)
}

// Use runs a job on the connection to a node.
func (all *Links) Use(node ledger.Node, job func(Service) error) error {
	l, err := all.take(node)
	if err != nil {
		return err
	}
	defer func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		l.users--
		l.idle.Reset(linger)
	}()
	return job(carriagev1connect.NewCarriageServiceClient(l.Client.Client))
}

func (all *Links) take(node ledger.Node) (*link, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.links[node]
	if l == nil {
		client, err := rpc.NewMuxClient(rpc.ClientConfig{
			Address: node.Address, Server: node.Key, Key: all.key, Ping: ping, MaxMessageBytes: MessageBytes,
		})
		if err != nil {
			return nil, err
		}
		l = &link{Client: client}
		l.idle = time.AfterFunc(linger, func() {
			all.mu.Lock()
			defer all.mu.Unlock()
			if l.users == 0 && all.links[node] == l {
				delete(all.links, node)
				l.Close()
			}
		})
		all.links[node] = l
	}
	l.users++
	return l, nil
}

// Take gets one piece, whose buffer is used again once it returns.
type Take func(piece []byte) error

// Fetch passes on the pieces that come, up to as many as were asked for.
func (all *Links) Fetch(ctx context.Context, node ledger.Node, fetch *carriagev1.FetchRequest, take Take) error {
	return all.Use(node, func(service Service) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := service.Fetch(ctx, fetch)
		if err != nil {
			return err
		}
		defer stream.Close()
		for range min(fetch.GetCount(), MostPieces) {
			response, err := stream.Receive()
			if errors.Is(err, io.EOF) {
				return io.ErrUnexpectedEOF
			} else if err != nil {
				return err
			}
			if err := take(response.GetPiece()); err != nil {
				return err
			}
			spare.Put(response.GetPiece())
		}
		return nil
	})
}

// Supply answers an errand with the pieces that bring gives, or with its error.
func (all *Links) Supply(
	ctx context.Context, node ledger.Node, errand uint64, bring func(context.Context, Take) error,
) {
	_ = all.Use(node, func(service Service) error { // Whoever fetches asks again.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		all.supplies.Store(errandAt{node, errand}, &cancel)
		defer all.supplies.CompareAndDelete(errandAt{node, errand}, &cancel)
		stream, err := service.Supply(ctx)
		if err != nil {
			return err
		}
		ctx, stop := context.WithTimeout(ctx, longestErrand)
		defer stop()
		last := &carriagev1.SupplyRequest{Errand: errand}
		if err := bring(ctx, func(piece []byte) error {
			return stream.Send(&carriagev1.SupplyRequest{Errand: errand, Piece: piece})
		}); err != nil {
			last.Failure = fmt.Sprintf("%.300s", string([]rune(err.Error())))
			_ = stream.Send(last)
		}
		_, err = stream.CloseAndReceive()
		return err
	})
}

// longestErrand frees whoever waits for a ledger that never answers. A slower fetch goes on in another errand.
const longestErrand = 2 * time.Minute

// Heed hears of an errand that a node has called off.
type Heed func(errand uint64)

// EndSupply returns the Heed that ends the Supply of a node's errand.
func (all *Links) EndSupply(node ledger.Node) Heed {
	return func(errand uint64) {
		if cancel, open := all.supplies.Load(errandAt{node, errand}); open {
			(*cancel.(*context.CancelFunc))()
		}
	}
}

// Stand passes on a node's errands until the stream ends.
func Stand(
	ctx context.Context, node Service, run func(errand uint64, fetch *carriagev1.FetchRequest), heeds ...Heed,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := node.Stand(ctx, new(carriagev1.StandRequest))
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		if response.GetFetch() != nil {
			run(response.GetErrand(), response.GetFetch())
			continue
		}
		for _, heed := range heeds {
			heed(response.GetErrand())
		}
	}
}
