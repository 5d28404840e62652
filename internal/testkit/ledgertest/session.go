package ledgertest

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// giveUp turns a check that would wait for ever into a failure. No check is meant to come near it.
const giveUp = 2 * time.Minute

const (
	accepted  = ledgerv1.Admission_ADMISSION_ACCEPTED
	duplicate = ledgerv1.Admission_ADMISSION_DUPLICATE
	gap       = ledgerv1.Admission_ADMISSION_GAP
	invalid   = ledgerv1.Admission_ADMISSION_INVALID
	frozen    = ledgerv1.Admission_ADMISSION_FROZEN
)

// A session is one check's clients and peer. They all use one node, so what one has seen final, the
// others can read.
type session struct {
	*testing.T
	*World
	ctx                   context.Context
	running               Ledger
	node                  ledger.Node
	name                  string
	admin, gateway, relay *ledger.Client
	peer                  *Peer
}

func newSession(t *testing.T, world *World, running Ledger, name string) *session {
	ctx, cancel := context.WithTimeout(t.Context(), giveUp)
	t.Cleanup(cancel)
	s := &session{
		T: t, World: world, ctx: ctx, running: running, name: name, node: running.Nodes[len(name)%len(running.Nodes)],
	}
	s.admin, s.gateway, s.relay = s.dial(world.Admin), s.dial(world.Gateway), s.dial(world.Relays[name])
	s.peer = world.NewPeer(t, name, s.registry().Root)
	return s
}

func (s *session) dial(key ed25519.PrivateKey) *ledger.Client {
	client, err := ledger.Dial(ledger.Config{
		Network: s.Network, Name: s.Ledger, Nodes: []ledger.Node{s.node}, Key: key,
	})
	must(s.T, err)
	s.Cleanup(client.Close)
	return client
}

// await polls until done.
func (s *session) await(what string, done func() bool) {
	s.Helper()
	for !done() {
		select {
		case <-s.ctx.Done():
			s.Fatalf("gave up waiting for %s", what)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// registry waits for the node to answer.
func (s *session) registry() *registry.Registry {
	s.Helper()
	var response *ledgerv1.RegistryResponse
	s.await("the node to answer", func() bool {
		var err error
		if response, err = s.admin.Registry(s.ctx, &ledgerv1.RegistryRequest{}); ledger.Refusal(err) {
			s.Fatal(err)
		}
		return err == nil
	})
	decoded, err := registry.Decode(response.GetRegistry())
	must(s.T, err)
	return decoded
}

func (s *session) info() *ledgerv1.InfoResponse {
	s.Helper()
	info, err := s.gateway.Info(s.ctx, &ledgerv1.InfoRequest{})
	must(s.T, err)
	return info
}

func (s *session) change(change registry.Change) uint64 {
	s.Helper()
	height, err := s.admin.Admin(s.ctx, change)
	must(s.T, err)
	return height
}

// send saves calls to the peer in one batch, and returns the height at which they are final.
func (s *session) send(key string, count, size int) uint64 {
	s.Helper()
	var ops []txn.Op
	for i := range count {
		ops = append(ops, Send(s.name, echoService, fmt.Sprintf("%s/%s/%d", s.name, key, i), make([]byte, size)))
	}
	height, results, err := s.gateway.Transact(s.ctx, ops...)
	must(s.T, err)
	for _, result := range results {
		if result.Code != event.Saved {
			s.Fatalf("a call was not saved: %+v", result)
		}
	}
	return height
}

// routes returns the finalized state of the routes with the peer.
func (s *session) routes() *ferryv1.RouteStatus {
	s.Helper()
	response, err := s.gateway.Routes(s.ctx, &ledgerv1.RoutesRequest{})
	must(s.T, err)
	for _, status := range response.GetRoutes() {
		if status.GetPeer() == s.name {
			return status
		}
	}
	s.Fatalf("Routes leaves out peer %s", s.name)
	return nil
}

// drain has the peer take the outgoing route up to its head, and returns the deliveries of both ways.
func (s *session) drain() (read []*route.Delivery, back [][]byte) {
	s.Helper()
	for {
		after := s.peer.Receiver().Cursor.Segment
		response, err := s.relay.ReadRoute(s.ctx,
			&ledgerv1.ReadRouteRequest{Peer: s.name, After: after, Announcement: s.peer.Announcement})
		must(s.T, err)
		if after == response.GetHead().GetSegment() {
			return read, back
		}
		if len(response.GetDeliveries()) == 0 {
			s.Fatalf("no delivery after segment %d, and the head is %d", after, response.GetHead().GetSegment())
		}
		for _, raw := range response.GetDeliveries() {
			raw = s.peer.Open(raw)
			delivery, err := route.DecodeDelivery(raw)
			must(s.T, err)
			read, back = append(read, delivery), append(back, s.peer.Block(raw)...)
		}
	}
}

func (s *session) wantCode(what string, err error, want connect.Code) {
	s.Helper()
	if err == nil || connect.CodeOf(err) != want {
		s.Errorf("%s: got %v, want %s", what, err, want)
	}
}

// A carrier is a relay's stream, read one notice at a time.
type carrier struct {
	*session
	stream  *ledger.Carry
	heads   []*ledgerv1.Head
	cursors []*ledgerv1.Cursor
	// announcement is the ledger's last.
	announcement []byte
}

// carry opens a stream that watches both routes with the peer, and brings its key.
func (s *session) carry(client *ledger.Client, outgoing ledgerv1.Interest) *carrier {
	s.Helper()
	stream, err := client.Carry(s.ctx)
	must(s.T, err)
	s.Cleanup(stream.Close)
	_ = stream.Send(&ledgerv1.CarryRequest{ // a failure shows at Receive
		Announcements: [][]byte{s.peer.Announcement},
		Outgoing:      []*ledgerv1.Watch{{Peer: s.name, Interest: outgoing}},
		Incoming:      []*ledgerv1.Watch{{Peer: s.name, Interest: ledgerv1.Interest_INTEREST_PROGRESS}},
	})
	return &carrier{session: s, stream: stream}
}

func (c *carrier) receive() *ledgerv1.CarryResponse {
	c.Helper()
	response, err := c.stream.Receive()
	must(c.T, err)
	c.heads, c.cursors = append(c.heads, response.GetHeads()...), append(c.cursors, response.GetCursors()...)
	if announcement := response.GetAnnouncement(); announcement != nil {
		c.announcement = announcement
	}
	return response
}

// end reads the stream to its end.
func (c *carrier) end() error {
	for {
		if _, err := c.stream.Receive(); err != nil {
			return err
		}
	}
}

func (c *carrier) head() (head *ledgerv1.Head) {
	c.Helper()
	for len(c.heads) == 0 {
		c.receive()
	}
	head, c.heads = c.heads[0], c.heads[1:]
	return head
}

func (c *carrier) cursor() (cursor *ledgerv1.Cursor) {
	c.Helper()
	for len(c.cursors) == 0 {
		c.receive()
	}
	cursor, c.cursors = c.cursors[0], c.cursors[1:]
	return cursor
}

func (c *carrier) envelope(delivery []byte) []byte {
	c.Helper()
	for c.announcement == nil {
		c.receive()
	}
	return Envelope(c.T, c.announcement, delivery)
}

// CallWorker has a peer make its first call to the ledger's worker, and returns once a block has it in the inbox.
func (w *World) CallWorker(t *testing.T, running Ledger, peer string) {
	t.Helper()
	s := newSession(t, w, running, peer)
	c := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	c.deliver(s.peer.Call(workerService, "waits"), accepted)
	s.await("the call to arrive", func() bool { return s.routes().GetUndecided() > 0 })
}

func (c *carrier) deliver(delivery []byte, want ledgerv1.Admission) *ledgerv1.Cursor {
	c.Helper()
	return c.insist(func() []byte { return c.envelope(delivery) }, want)
}

// offer sends any bytes as a delivery.
func (c *carrier) offer(encoded []byte, want ledgerv1.Admission) *ledgerv1.Cursor {
	c.Helper()
	return c.insist(func() []byte { return encoded }, want)
}

// insist tries again, as a relay would, while the node is fetching its key or announcing another.
func (c *carrier) insist(encode func() []byte, want ledgerv1.Admission) *ledgerv1.Cursor {
	c.Helper()
	var answer *ledgerv1.Cursor
	c.await("the node to hold its key", func() bool {
		answer = c.answerTo(encode())
		return answer.GetDetail() != envelope.ErrOtherKey.Error()
	})
	if answer.GetAdmission() != want {
		c.Fatalf("the answer to a delivery is %v, want %s", answer, want)
	}
	return answer
}

func (c *carrier) answerTo(encoded []byte) *ledgerv1.Cursor {
	c.Helper()
	must(c.T, c.stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{encoded}}))
	for {
		if answer := c.cursor(); answer.GetAdmission() != ledgerv1.Admission_ADMISSION_UNSPECIFIED {
			return answer
		}
	}
}
