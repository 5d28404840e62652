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
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/kv"
)

// link is the way to one peer.
type link struct {
	catchupv1connect.CatchUpServiceClient
	name string
	// turn is the session's limit on one request. It doubles whenever it is reached, so it comes to fit any block and
	// link. It is nil if no peer may lie.
	turn *atomic.Int64
	// hung says that the peer was waited for in vain in this attempt, which then asks it nothing more.
	hung atomic.Bool
}

// session is one Level or Backfill, with its connections.
type session struct {
	*Node
	// links are in the order in which they are tried. One that fails goes last.
	links []*link
	// witnesses is how many of them must agree in this attempt.
	witnesses int
}

// persist repeats an attempt until it succeeds, the context ends or the store fails.
func (n *Node) persist(ctx context.Context, job string, attempt func(*session) error) (err error) {
	defer kv.Catch(&err)
	s := &session{Node: n}
	var turn *atomic.Int64
	if n.Witnesses() > 1 {
		turn = new(atomic.Int64)
		turn.Store(int64(firstTurn))
	}
	for _, peer := range n.config.Peers {
		client, err := rpc.NewMuxClient(rpc.ClientConfig{
			Address: peer.Address, Server: peer.Key, Key: n.config.Key, Ping: ping, MaxMessageBytes: maxMessageBytes,
		})
		if err != nil {
			return err
		}
		defer client.Close()
		s.links = append(s.links, &link{
			CatchUpServiceClient: catchupv1connect.NewCatchUpServiceClient(client.Client), name: peer.Name, turn: turn,
		})
	}
	complained := time.Now()
	for wait := firstRetry; ; wait = min(2*wait, lastRetry) {
		err := s.try(ctx, attempt)
		if err == nil || n.store.Err() != nil {
			return n.store.Err()
		}
		if time.Since(complained) >= complaintInterval {
			complained = time.Now()
			n.config.Logger.Warn("waiting for the other nodes, to "+job, "height", n.store.Height(), "reason", err)
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return fmt.Errorf("%s: %w; the last attempt: %w", job, ctx.Err(), err)
		}
	}
}

// try makes an attempt, and makes it again with fewer witnesses where that is allowed.
func (s *session) try(ctx context.Context, attempt func(*session) error) error {
	s.witnesses = s.Witnesses()
	forgetHangs(s.links)
	err := attempt(s)
	for _, narrow := range []func(context.Context) *session{s.amongValidators, s.amongStocked} {
		if err == nil || s.store.Err() != nil {
			break
		}
		if few := narrow(ctx); few != nil {
			err = attempt(few)
		}
	}
	return err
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
	if peer.hung.Load() {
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

// confirm succeeds once enough peers, with the source, make the same claim.
func (s *session) confirm(ctx context.Context, source *link, claimed claim) error {
	return s.confirmBy(ctx, s.witnesses-1, source, claimed)
}

// confirmBy succeeds once so many peers beside the source make the same claim.
func (s *session) confirmBy(ctx context.Context, missing int, source *link, claimed claim) error {
	var failures []error
	for _, peer := range slices.Clone(s.links) {
		if peer == source || missing == 0 {
			continue
		}
		digest, err := ask(ctx, peer, claimed.ask)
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
		answer, err := ask(ctx, peer, fetch)
		if err == nil {
			return answer, nil
		}
		failures = errors.Join(failures, err)
		s.demote(peer)
	}
	return answer, failures
}

func (s *session) demote(peer *link) {
	s.links = append(slices.DeleteFunc(s.links, func(other *link) bool { return other == peer }), peer)
}
