package drive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"time"

	"google.golang.org/protobuf/proto"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	keyringv1 "tidewater.example/ferry/api/ferry/keyring/v1"
	"tidewater.example/ferry/api/ferry/keyring/v1/keyringv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/network"
)

// telltales are in nearly every call's pair or payload, and too long to turn up in ciphertext by chance.
var telltales = []string{
	"\x04till\x04till", "\x04till\x04shop", "\x04bulk\x04bulk", "\x05pulse\x05pulse", "plain sim-", "plain comet-",
	"........", " in round ",
}

// tap looks for calls in a message that the rogue was sent.
func (l *ledger) tap(message proto.Message) {
	data, _ := proto.Marshal(message) // It has just been decoded.
	t := history.Tap{Ledger: l.Name, Bytes: len(data)}
	for _, text := range telltales {
		if bytes.Contains(data, []byte(text)) {
			t.Leak = text
		}
	}
	note(l.driver, &l.history.Taps, t)
}

// eavesdrop has one node after another push the rogue all that a relay can ask for.
func (l *ledger) eavesdrop(ctx context.Context) {
	var request ledgerv1.CarryRequest
	for _, peer := range l.peers() {
		watch := &ledgerv1.Watch{Peer: peer.Name, Interest: ledgerv1.Interest_INTEREST_DELIVERIES}
		request.Outgoing = append(request.Outgoing, watch)
		request.Incoming = append(request.Incoming,
			&ledgerv1.Watch{Peer: peer.Name, Interest: ledgerv1.Interest_INTEREST_PROGRESS})
	}
	for pause(ctx, 2*time.Second) {
		l.overhear(ctx, &request)
	}
}

func (l *ledger) overhear(ctx context.Context, request *ledgerv1.CarryRequest) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	stream, err := l.anyNode().rogue.Carry(ctx)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	for err = stream.Send(request); err == nil; {
		var response *ledgerv1.CarryResponse
		if response, err = stream.Receive(); err == nil {
			l.tap(response)
		}
	}
}

// pryings are the requests by which a relay would get calls in the clear, or the key to them.
func (l *ledger) pryings(ctx context.Context, n *node) map[string]func() error {
	key, _ := l.network.Own().Key("processes", network.Rogue, "identity.key") // It was read at the start.
	link := l.link(key, n.Process)
	tries := map[string]func() error{
		"asks for the decryption key": func() error {
			_, err := keyringv1connect.NewKeyringServiceClient(link).Secret(ctx,
				&keyringv1.SecretRequest{PublicKey: make([]byte, ed25519.PublicKeySize)})
			return err
		},
		"looks up a call":  func() error { _, err := n.rogue.Lookup(ctx, &ledgerv1.LookupRequest{}); return err },
		"reads an inbox":   func() error { _, err := n.rogue.Inbox(ctx, &ledgerv1.InboxRequest{}); return err },
		"reads evidence":   func() error { _, err := n.rogue.Evidence(ctx, &ledgerv1.EvidenceRequest{}); return err },
		"searches history": func() error { _, err := n.rogue.Find(ctx, &ledgerv1.FindRequest{}); return err },
		"follows blocks": func() error {
			stream, err := n.rogue.Follow(ctx, &ledgerv1.FollowRequest{From: 1, To: 1})
			if err != nil {
				return err
			}
			defer stream.Close()
			_, err = stream.Receive()
			return err
		},
	}
	if l.Engine == "comet" {
		tries["copies the history"] = func() error {
			_, err := catchupv1connect.NewCatchUpServiceClient(link).ReadHistory(ctx,
				&catchupv1.ReadHistoryRequest{First: 1, Last: 1})
			return err
		}
	}
	return tries
}
