package wiretap_test

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	keyringv1 "tidewater.example/ferry/api/ferry/keyring/v1"
	"tidewater.example/ferry/api/ferry/keyring/v1/keyringv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/route"
)

// tape is all that the nodes have said to one registered relay.
type tape struct {
	mu sync.Mutex
	// said has every response and error, and envelopes the deliveries among them.
	said      []byte
	envelopes [][]byte
	// answered has the methods that did not refuse the relay.
	answered map[string]bool
}

func (t *tape) record(response proto.Message, err error) {
	encoded, _ := proto.Marshal(response)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.said = fmt.Append(append(t.said, encoded...), err)
	switch response := response.(type) {
	case *ledgerv1.ReadRouteResponse:
		t.envelopes = append(t.envelopes, response.GetDeliveries()...)
	case *ledgerv1.CarryResponse:
		for _, head := range response.GetHeads() {
			if len(head.GetDelivery()) > 0 {
				t.envelopes = append(t.envelopes, head.GetDelivery())
			}
		}
	}
}

// A tap is the relay's link to one node.
type tap struct {
	*tape
	link  *rpc.Client
	peers []string
}

// listen watches every route in both directions, until its stream breaks.
func (t *tap) listen(ctx context.Context) {
	stream, err := ledgerv1connect.NewLedgerServiceClient(t.link.Client).Carry(ctx)
	if t.record(nil, err); err != nil {
		return
	}
	defer stream.Close()
	var watches []*ledgerv1.Watch
	for _, peer := range t.peers {
		watches = append(watches,
			&ledgerv1.Watch{Peer: peer, Interest: ledgerv1.Interest_INTEREST_DELIVERIES})
	}
	for err = stream.Send(&ledgerv1.CarryRequest{Outgoing: watches, Incoming: watches}); err == nil; {
		var response *ledgerv1.CarryResponse
		response, err = stream.Receive()
		t.record(response, err)
		if announced, err := route.DecodeAnnouncement(response.GetAnnouncement()); err == nil {
			t.record(keyringv1connect.NewKeyringServiceClient(t.link.Client).Secret(ctx,
				&keyringv1.SecretRequest{PublicKey: announced.Key.Public[:]}))
		}
	}
}

// ask reads the last segments of every route, and calls every method that Ferry defines.
func (t *tap) ask(ctx context.Context) {
	ledger := ledgerv1connect.NewLedgerServiceClient(t.link.Client)
	survey, err := ledger.Survey(ctx, &ledgerv1.SurveyRequest{})
	t.record(survey, err)
	for _, head := range survey.GetHeads() {
		t.record(ledger.ReadRoute(ctx,
			&ledgerv1.ReadRouteRequest{Peer: head.GetPeer(), After: max(head.GetSegment(), 2) - 2}))
	}
	for _, method := range methods() {
		spec := connect.Spec{
			StreamType: connect.StreamTypeUnary, Schema: method,
			Procedure: fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()),
		}
		response := dynamicpb.NewMessage(method.Output())
		limited, cancel := context.WithTimeout(ctx, time.Second)
		err := t.link.CallUnary(limited, spec, dynamicpb.NewMessage(method.Input()), response)
		cancel()
		if t.record(response, err); err == nil {
			t.mu.Lock()
			t.answered[string(method.Name())] = true
			t.mu.Unlock()
		}
	}
}

// methods lists those that take one request, so that a new one is tried without being named here.
var methods = sync.OnceValue(func() (all []protoreflect.MethodDescriptor) {
	for file := range protoregistry.GlobalFiles.RangeFiles {
		if file.Package().Parent().Parent() != "ferry" {
			continue
		}
		for i := range file.Services().Len() {
			for methods, j := file.Services().Get(i).Methods(), 0; j < methods.Len(); j++ {
				if !methods.Get(j).IsStreamingClient() {
					all = append(all, methods.Get(j))
				}
			}
		}
	}
	return all
})
