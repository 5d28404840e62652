package keyring

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	keyringv1 "tidewater.example/ferry/api/ferry/keyring/v1"
	"tidewater.example/ferry/api/ferry/keyring/v1/keyringv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// askTimeout covers a handshake with a distant node.
	askTimeout = 2 * time.Second
	// A key is lost once every sibling has been asked lostAfter times, askInterval apart. Waiting stalls
	// every incoming route, and replacing a key that was not lost costs only a block.
	askInterval = 500 * time.Millisecond
	lostAfter   = 3

	nodesDomain = "ferry/nodes/v1"
)

// Run fetches the secrets that the node lacks, until ctx ends. It calls lost when the ledger's must be replaced.
// Each is sought on its own, so that one which nobody gives delays no other.
func (r *Ring) Run(ctx context.Context, lost func()) {
	var seekers sync.WaitGroup
	defer seekers.Wait()
	defer r.config.Siblings.Watch(func(siblings []ledger.Node) {
		before := r.siblings.Load()
		if r.relist(siblings); r.siblings.Load() != before && r.Wanted() {
			lost()
		}
	})()
	seeking, ended := map[route.PublicKey]bool{}, make(chan route.PublicKey)
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.lacking:
		case public := <-ended:
			delete(seeking, public)
		}
		for _, public := range r.missing() {
			if seeking[public] {
				continue
			}
			seeking[public] = true
			seekers.Go(func() {
				r.seek(ctx, public, lost)
				select {
				case ended <- public:
				case <-ctx.Done():
				}
			})
		}
	}
}

func (r *Ring) missing() []route.PublicKey {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(r.needed(), func(key route.PublicKey) bool { return key.IsZero() || r.held[key] != nil })
}

// seek asks for a secret for as long as it is missing.
func (r *Ring) seek(ctx context.Context, public route.PublicKey, lost func()) {
	for asked := 1; ctx.Err() == nil; asked++ {
		r.obtain(ctx, public)
		if !slices.Contains(r.missing(), public) {
			return
		}
		if exhausted := asked >= lostAfter || len(*r.siblings.Load()) == 0; exhausted && r.giveUp(public) {
			lost()
		}
		wake.Sleep(ctx, askInterval)
	}
}

// giveUp reports whether the key is the ledger's, which must then be replaced.
func (r *Ring) giveUp(public route.PublicKey) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if public == r.tip && r.lost != public {
		r.lost = public
		r.log.Warn("no node gives this one the ledger's decryption key, so it will propose another", "key", public)
	}
	return public == r.tip
}

// obtain asks all siblings at once for a secret.
func (r *Ring) obtain(ctx context.Context, public route.PublicKey) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var asking sync.WaitGroup
	siblings := r.siblings.Load()
	for _, sibling := range *siblings {
		asking.Go(func() {
			request := &keyringv1.SecretRequest{PublicKey: public[:], Nodes: r.nodes(*siblings)}
			secret, err := r.ask(ctx, sibling, request)
			key := keyOf(secret)
			if err != nil || key.Public != public {
				r.log.Debug("a node did not give the decryption key", "node", sibling.Name, "error", err)
				return
			}
			cancel()
			r.mu.Lock()
			defer r.mu.Unlock()
			// A sibling that answered under the former list may have given the secret to a node that has left.
			if r.siblings.Load() == siblings && r.held[public] == nil && slices.Contains(r.needed(), public) {
				r.keep(key)
			}
		})
	}
	asking.Wait()
}

func (r *Ring) ask(ctx context.Context, sibling ledger.Node, request *keyringv1.SecretRequest) ([]byte, error) {
	link, err := rpc.NewMuxClient(rpc.ClientConfig{Address: sibling.Address, Server: sibling.Key, Key: r.config.Key})
	if err != nil {
		return nil, err
	}
	defer link.Close()
	response, err := keyringv1connect.NewKeyringServiceClient(link.Client).Secret(ctx, request)
	return response.GetSecret(), err
}

// nodes is the digest of this node's key and its siblings'. One that is moving is listed twice.
func (r *Ring) nodes(siblings []ledger.Node) []byte {
	keys := []string{identity.Public(r.config.Key).String()}
	for _, sibling := range siblings {
		keys = append(keys, sibling.Key.String())
	}
	slices.Sort(keys)
	digest := sha256.Sum256([]byte(nodesDomain + strings.Join(slices.Compact(keys), "")))
	return digest[:]
}

// Register adds the KeyringService to a server, whose handlers must learn the caller's key by rpcserver.Caller.
func (r *Ring) Register(server *connect.Server) {
	keyringv1connect.RegisterKeyringServiceHandler(server, service{r})
}

type service struct{ ring *Ring }

// Secret answers while the node is catching up too, since it may be the only one that holds the key.
func (s service) Secret(ctx context.Context, request *keyringv1.SecretRequest) (*keyringv1.SecretResponse, error) {
	// The keys are read first, so none that was made since a node left goes out under the former list.
	keys := s.ring.Keys()
	siblings := *s.ring.siblings.Load()
	caller, known := rpcserver.Caller(ctx)
	if !known || !slices.ContainsFunc(siblings, func(n ledger.Node) bool { return n.Key == caller }) {
		return nil, connect.NewError(connect.CodePermissionDenied,
			"only the ledger's own nodes may have its decryption key")
	}
	// One of the two may not have heard yet that a node has left, and would give it the secret or has done so.
	if !bytes.Equal(request.GetNodes(), s.ring.nodes(siblings)) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "this node has another list of the ledger's nodes")
	}
	for _, key := range keys {
		if string(key.Public[:]) == string(request.GetPublicKey()) {
			return &keyringv1.SecretResponse{Secret: key.Secret[:]}, nil
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, "this node does not hold that key")
}
