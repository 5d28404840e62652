package keyring

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	keyringv1 "tidewater.example/ferry/api/ferry/keyring/v1"
	"tidewater.example/ferry/api/ferry/keyring/v1/keyringv1connect"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// askTimeout covers a handshake with a distant node.
	askTimeout = 2 * time.Second
	// A key is lost once every sibling has been asked lostAfter times, askInterval apart. Waiting stalls
	// every incoming route, and replacing a key that was not lost costs only a block.
	askInterval = 500 * time.Millisecond
	lostAfter   = 3
)

// Run fetches the secrets that the node lacks, until ctx ends. It calls wake when one is lost.
func (r *Ring) Run(ctx context.Context, wake func()) {
	var again <-chan time.Time
	var sought route.PublicKey
	for asked := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-r.lacking:
		case <-again:
		}
		r.mu.Lock()
		final, tip := r.final, r.tip
		r.mu.Unlock()
		if tip != sought {
			sought, asked = tip, 0
		}
		again = nil
		hasTip := r.obtain(ctx, tip)
		if !hasTip || !r.obtain(ctx, final) {
			again = time.After(askInterval)
		}
		if asked++; !hasTip && (asked >= lostAfter || len(r.config.Siblings) == 0) {
			r.giveUp(tip)
			wake()
		}
	}
}

func (r *Ring) giveUp(public route.PublicKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lost != public {
		r.lost = public
		r.log.Warn("no node gives this one the ledger's decryption key, so it will propose another", "key", public)
	}
}

func (r *Ring) holds(public route.PublicKey) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return public.IsZero() || r.held[public] != nil
}

// obtain asks all siblings at once for a secret, unless the node holds it, and reports whether it then does.
func (r *Ring) obtain(ctx context.Context, public route.PublicKey) bool {
	if r.holds(public) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, sibling := range r.config.Siblings {
		asking.Go(func() {
			secret, err := r.ask(ctx, sibling, public)
			key := keyOf(secret)
			if err != nil || key.Public != public {
				r.log.Debug("a node did not give the decryption key", "node", sibling.Name, "error", err)
				return
			}
			cancel()
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.held[public] == nil && (public == r.tip || public == r.final) {
				r.keep(key)
			}
		})
	}
	asking.Wait()
	return r.holds(public)
}

func (r *Ring) ask(ctx context.Context, sibling ledger.Node, public route.PublicKey) ([]byte, error) {
	link, err := rpc.NewMuxClient(rpc.ClientConfig{Address: sibling.Address, Server: sibling.Key, Key: r.config.Key})
	if err != nil {
		return nil, err
	}
	defer link.Close()
	response, err := keyringv1connect.NewKeyringServiceClient(link.Client).Secret(ctx,
		&keyringv1.SecretRequest{PublicKey: public[:]})
	return response.GetSecret(), err
}

// Register adds the KeyringService to a server, whose handlers must learn the caller's key by rpcserver.Caller.
func (r *Ring) Register(server *connect.Server) {
	keyringv1connect.RegisterKeyringServiceHandler(server, service{r})
}

type service struct{ ring *Ring }

// Secret answers while the node is catching up too, since it may be the only one that holds the key.
func (s service) Secret(ctx context.Context, request *keyringv1.SecretRequest) (*keyringv1.SecretResponse, error) {
	caller, known := rpcserver.Caller(ctx)
	if !known || !slices.ContainsFunc(s.ring.config.Siblings, func(n ledger.Node) bool { return n.Key == caller }) {
		return nil, connect.NewError(connect.CodePermissionDenied,
			"only the ledger's own nodes may have its decryption key")
	}
	for _, key := range s.ring.Keys() {
		if string(key.Public[:]) == string(request.GetPublicKey()) {
			return &keyringv1.SecretResponse{Secret: key.Secret[:]}, nil
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, "this node does not hold that key")
}
