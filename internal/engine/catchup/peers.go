package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	"tidewater.example/ferry/api/ferry/history/v1/historyv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/light/v1/lightv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/kv"
)

// link is the way to one peer.
type link struct {
	catchupv1connect.CatchUpServiceClient
	office lightv1connect.LightServiceClient
	past   historyv1connect.HistoryServiceClient
	close  func()
	name   string
	key    identity.PublicKey
	// isKin is false while the peer is of another generation.
	isKin func() bool
	// turn is the session's limit on one request. It doubles whenever it is reached, so it comes to fit any block and
	// link. It is nil if there is no other peer to turn to.
	turn *atomic.Int64
	// silence is how long a request to it may stand still while others could be asked. It is shared like turn, and
	// doubles up to requestSilence.
	silence *atomic.Int64
	// hung says that the peer was waited for in vain in this attempt, which then asks it nothing more.
	hung atomic.Bool
	// gone says that it is no longer listed at this address.
	gone atomic.Bool
}

// session is one Level or Backfill, with its connections.
type session struct {
	*Node
	// listed are the peers that were dialled.
	listed  []Peer
	unwatch func()
	// all has every peer, in the order in which they are tried. One that fails goes last.
	all []*link
	// set is in office for this attempt. links are the peers whose word counts by it, and witnesses is how many of them
	// must agree.
	set       light.Set
	links     []*link
	witnesses int
	// taken is the last attested block that it has committed, or nil. That spares reading it back from the disk.
	taken *ledgerv1.Block
}

// dial does no I/O.
func (n *Node) dial() (*session, error) {
	s := &session{Node: n, listed: n.config.Peers.Get(), unwatch: func() {}}
	var turn, silence *atomic.Int64
	if len(s.listed) > 1 {
		turn, silence = new(atomic.Int64), new(atomic.Int64)
		turn.Store(int64(firstTurn))
		silence.Store(int64(firstSilence))
	}
	for _, peer := range s.listed {
		client, err := rpc.NewMuxClient(rpc.ClientConfig{
			Address: peer.Address, Server: peer.Key, Key: n.config.Key, Ping: ping, MaxMessageBytes: maxMessageBytes,
		})
		if err != nil {
			s.close()
			return nil, err
		}
		s.all = append(s.all, &link{
			CatchUpServiceClient: catchupv1connect.NewCatchUpServiceClient(client.Client),
			office:               lightv1connect.NewLightServiceClient(client.Client),
			past:                 historyv1connect.NewHistoryServiceClient(client.Client),
			close:                client.Close, name: peer.Name, key: peer.Key, turn: turn, silence: silence,
			isKin: func() bool { return n.isKin(peer.Key) },
		})
	}
	dialled := slices.Clone(s.all)
	s.unwatch = n.config.Peers.Watch(func(peers []Peer) {
		for i, peer := range s.listed {
			if !slices.Contains(peers, peer) && !dialled[i].gone.Swap(true) {
				dialled[i].close()
			}
		}
	})
	return s, nil
}

func (s *session) close() {
	s.unwatch()
	for _, peer := range s.all {
		peer.close()
	}
}

// persist repeats an attempt until it succeeds, the context ends or the store fails.
func (n *Node) persist(ctx context.Context, job string, attempt func(*session) error) (err error) {
	defer kv.Catch(&err)
	s, err := n.dial()
	if err != nil {
		return err
	}
	defer func() { s.close() }()
	complained := time.Now()
	retry := wake.Backoff{First: firstRetry, Most: lastRetry}
	for {
		if !slices.Equal(s.listed, n.config.Peers.Get()) {
			next, err := n.dial()
			if err != nil {
				return err
			}
			s.close()
			s = next
		}
		err := s.try(ctx, attempt)
		if err == nil || n.store.Err() != nil {
			return n.store.Err()
		}
		if time.Since(complained) >= complaintInterval {
			complained = time.Now()
			n.config.Logger.Warn("waiting for the other nodes, to "+job, "height", n.store.Height(), "reason", err)
		}
		select {
		case <-time.After(retry.Next()):
		case <-ctx.Done():
			return fmt.Errorf("%s: %w; the last attempt: %w", job, ctx.Err(), err)
		}
	}
}

// try makes an attempt among the validators now in office.
func (s *session) try(ctx context.Context, attempt func(*session) error) error {
	forgetHangs(s.all)
	if err := s.seat(ctx); err != nil {
		return err
	}
	return attempt(s)
}

func forgetHangs(peers []*link) {
	for _, peer := range peers {
		peer.hung.Store(false)
	}
}

// tooFewError hides the codes of several peers' failures, which are not those of a source that needed them.
type tooFewError struct{ error }

// ask makes one request, and names the peer in its error.
func ask[T any](ctx context.Context, peer *link, request func(context.Context, *link) (T, error)) (none T, _ error) {
	if peer.isKin != nil && !peer.isKin() {
		return none, fmt.Errorf("node %s: %w", peer.name, errStranger)
	}
	if peer.hung.Load() || peer.gone.Load() {
		return none, fmt.Errorf("node %s does not answer", peer.name)
	}
	ctx, cancel := context.WithCancel(mux.WithSilence(ctx, requestSilence))
	defer cancel()
	if peer.turn != nil {
		turn := peer.turn.Load()
		defer time.AfterFunc(time.Duration(turn), func() {
			peer.turn.CompareAndSwap(turn, 2*turn)
			cancel()
		}).Stop()
	}
	began := time.Now()
	answer, err := request(ctx, peer)
	if connect.CodeOf(err) == connect.CodeUnavailable && time.Since(began) > ping {
		peer.hung.Store(true)
	}
	if err != nil {
		err = fmt.Errorf("node %s: %w", peer.name, err)
	}
	return answer, err
}

// askInTurn is ask for a request that the next peer gets only once this one has failed. It soon gives up on a peer that
// sends nothing, which wastes no bytes of a slow link.
func askInTurn[T any](ctx context.Context, peer *link, request func(context.Context, *link) (T, error)) (T, error) {
	if peer.silence == nil {
		return ask(ctx, peer, request)
	}
	silence := time.Duration(peer.silence.Load())
	answer, err := ask(ctx, peer, func(ctx context.Context, peer *link) (T, error) {
		return request(mux.WithSilence(ctx, silence), peer)
	})
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		peer.silence.CompareAndSwap(int64(silence), int64(min(2*silence, requestSilence)))
	}
	return answer, err
}

// askAll asks every peer at once, and fails unless enough answer. It waits only a moment for the rest.
func askAll[T any](
	ctx context.Context, peers []*link, enough int, request func(context.Context, *link) (T, error),
) (map[*link]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mu       sync.Mutex
		answers  = map[*link]T{}
		failures []error
		asking   sync.WaitGroup
	)
	for _, peer := range peers {
		asking.Go(func() {
			answer, err := ask(ctx, peer, request)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
				return
			}
			answers[peer] = answer
			if len(answers) == enough {
				time.AfterFunc(stragglerWait, cancel)
			}
		})
	}
	asking.Wait()
	if len(answers) < enough {
		err := fmt.Errorf("%d nodes answered, and %d must: %w", len(answers), enough, errors.Join(failures...))
		return nil, tooFewError{err}
	}
	return answers, nil
}

// claim is something that one peer has said, with the means to ask another.
type claim struct {
	digest []byte
	ask    func(context.Context, *link) ([]byte, error)
}

// confirm succeeds once enough witnesses, of which the source may be one, make the same claim.
func (s *session) confirm(ctx context.Context, source *link, claimed claim) error {
	if !slices.Contains(s.links, source) {
		return s.confirmBy(ctx, s.witnesses, source, claimed)
	}
	return s.confirmBy(ctx, s.witnesses-1, source, claimed)
}

// confirmBy succeeds once so many peers beside the source make the same claim.
func (s *session) confirmBy(ctx context.Context, missing int, source *link, claimed claim) error {
	var failures []error
	for _, peer := range slices.Clone(s.links) {
		if peer == source || missing == 0 {
			continue
		}
		digest, err := askInTurn(ctx, peer, claimed.ask)
		if err == nil && !bytes.Equal(digest, claimed.digest) {
			err = fmt.Errorf("nodes %s and %s disagree", source.name, peer.name)
			s.config.Logger.Error("two nodes hold different data: the disk or the program of one is faulty",
				"node", source.name, "other", peer.name)
		}
		if err != nil {
			failures = append(failures, err)
			s.demote(peer)
		} else {
			missing--
		}
	}
	if missing > 0 {
		return tooFewError{fmt.Errorf("%d more nodes must confirm it: %w", missing, errors.Join(failures...))}
	}
	return nil
}

// fromAny tries one peer after another as the source.
func fromAny[T any](
	ctx context.Context, s *session, fetch func(context.Context, *link) (T, error),
) (answer T, failures error) {
	if len(s.links) == 0 {
		return answer, errors.New("no other node has any block")
	}
	for _, peer := range slices.Clone(s.links) {
		answer, err := askInTurn(ctx, peer, fetch)
		if err == nil {
			return answer, nil
		}
		failures = errors.Join(failures, err)
		s.demote(peer)
	}
	return answer, failures
}

func (s *session) demote(peer *link) {
	for _, peers := range [][]*link{s.all, s.links} {
		if at := slices.Index(peers, peer); at >= 0 {
			copy(peers[at:], peers[at+1:])
			peers[len(peers)-1] = peer
		}
	}
}
