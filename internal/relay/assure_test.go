package relay

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// A doubter's word is the challenge that it was given. It challenges whatever it is brought.
type doubter struct {
	sightingv1connect.UnimplementedSightingServiceHandler
	challenge byte
	answered  atomic.Int32
}

func (*doubter) Assure(_ context.Context, request *sightingv1.AssureRequest) (*sightingv1.AssureResponse, error) {
	word := make([]byte, ed25519.SignatureSize)
	copy(word, request.GetChallenge())
	return &sightingv1.AssureResponse{Signature: word}, nil
}

func (d *doubter) Bring(_ context.Context, request *sightingv1.BringRequest) (*sightingv1.BringResponse, error) {
	for _, word := range request.GetAssurances() {
		if word.GetSignature()[0] == d.challenge {
			d.answered.Add(1)
		}
	}
	return &sightingv1.BringResponse{Challenge: []byte{d.challenge}}, nil
}

func (d *doubter) serve(t *testing.T) ledger.Node {
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, server := identity.NewKey(), connect.NewServer()
	sightingv1connect.RegisterSightingServiceHandler(server, d)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		config := rpcserver.ServerConfig{Key: key, Host: "127.0.0.1", Logger: slog.New(slog.DiscardHandler)}
		if err := rpcserver.Serve(t.Context(), listener, server, config); err != nil {
			t.Error(err)
		}
	})
	return ledger.Node{
		Name: fmt.Sprint("node", d.challenge), Address: listener.Addr().String(), Key: identity.Public(key),
	}
}

func TestARelayHasEachNodesChallengeAnsweredOnce(t *testing.T) {
	r := &relay{ctx: t.Context(), config: Config{Key: identity.NewKey()}}
	from := &link{relay: r, name: "bank", nodes: []ledger.Node{new(doubter).serve(t)}}
	to, doubters := &link{relay: r, name: "port"}, []*doubter{{challenge: 1}, {challenge: 2}}
	for _, d := range doubters {
		to.nodes = append(to.nodes, d.serve(t))
	}
	convey(from, to, to.nodes, nil)
	for _, d := range doubters {
		if answered := d.answered.Load(); answered != 1 {
			t.Errorf("challenge %d got %d answers", d.challenge, answered)
		}
	}
}
