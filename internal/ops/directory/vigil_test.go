package directory_test

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// holding stands for all of a ledger's nodes. It has no news, and ends one vigil for each value on release.
type holding struct {
	memberv1connect.UnimplementedMemberServiceHandler
	polls, vigils atomic.Int32
	release       chan struct{}
}

func (h *holding) Exchange(ctx context.Context, r *memberv1.ExchangeRequest) (*memberv1.ExchangeResponse, error) {
	answer := &memberv1.ExchangeResponse{Ledger: "port", Digest: []byte{1}}
	if !bytes.Equal(r.GetAfterDigest(), answer.Digest) {
		h.polls.Add(1)
		return answer, nil
	}
	h.vigils.Add(1)
	select {
	case <-h.release:
	case <-ctx.Done():
	}
	return answer, nil
}

// followFour runs a gateway's follower beside four nodes. It returns a value as each poll begins.
func followFour(t *testing.T, nodes memberv1connect.MemberServiceHandler) <-chan struct{} {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	services, quiet := connect.NewServer(), slog.New(slog.DiscardHandler)
	memberv1connect.RegisterMemberServiceHandler(services, nodes)
	port := netfile.Ledger{Name: "port"}
	for range 4 {
		listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		config, address := rpcserver.ServerConfig{Key: identity.NewKey(), Logger: quiet}, listener.Addr().String()
		running.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
		port.Nodes = append(port.Nodes, netfile.Node{Name: address, Address: address, Key: identity.Public(config.Key)})
	}
	file, beats := netfile.In(t.TempDir()).File, make(chan struct{}, 100)
	running.Go(func() {
		directory.Follow(t.Context(), directory.Config{
			File: file, Network: &netfile.Network{Ledgers: []netfile.Ledger{port}}, Stamp: netfile.Stamp(file),
			Name: "port.gateway0", Key: identity.NewKey(), Logger: quiet, Read: func(error) { beats <- struct{}{} },
		})
	})
	return beats
}

func TestAProcessPollsOnlyUntilOverAThirdOfItsNodesHoldARequest(t *testing.T) {
	t.Parallel()
	nodes := &holding{release: make(chan struct{})}
	beats := followFour(t, nodes)
	for nodes.vigils.Load() < 2 {
		<-beats
	}
	_, _ = <-beats, <-beats
	if polls := nodes.polls.Load(); polls != 2 {
		t.Errorf("it polled %d times", polls)
	}
	for nodes.release <- struct{}{}; nodes.vigils.Load() < 3; {
		<-beats
	}
}

// starting stands for nodes that do not serve yet.
type starting struct {
	memberv1connect.UnimplementedMemberServiceHandler
	asked atomic.Int32
}

func (s *starting) Exchange(context.Context, *memberv1.ExchangeRequest) (*memberv1.ExchangeResponse, error) {
	s.asked.Add(1)
	return nil, connect.NewError(connect.CodeUnavailable, "it is catching up")
}

func TestALedgerThatDoesNotAnswerIsDialledEverMoreRarely(t *testing.T) {
	t.Parallel()
	nodes := new(starting)
	beats := followFour(t, nodes)
	_, _, _, _, _ = <-beats, <-beats, <-beats, <-beats, <-beats
	if asked := nodes.asked.Load(); asked > 3*4+5 {
		t.Errorf("four polls made %d requests", asked)
	}
}
