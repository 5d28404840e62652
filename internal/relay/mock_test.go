package relay_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/host/muster"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// mockLedger serves the relay's part of the ledger interface with real proofs
// and no blocks, so that a test decides when anything happens or is lost.
type mockLedger struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	net   *network
	name  string
	nodes []ledger.Node
	key   *envelope.Key

	// All the rest is guarded by the network's lock.
	validator ed25519.PrivateKey
	root      route.TrustRoot
	outgoing  map[string][]*ledgerv1.Head
	// incoming holds each route's receiver after every delivery taken.
	incoming map[string][]route.Receiver
	carrier  map[string]string
	streams  map[*mockStream]bool
	answers  map[ledgerv1.Admission]int
	frozen   map[string]bool
	// infos counts the requests for a node's height.
	infos int
	// surveys and announcements count those that it has had.
	surveys, announcements int
	musters                []*mockMuster
	// awaits names a peer that owes it a receipt, whatever that has been brought.
	awaits string
	// mute loses every response to a relay, full refuses every delivery, and
	// forge spoils those that it hands out.
	mute        map[string]bool
	full, forge bool
	// holds makes it tell of a timetable, though one too fast for anything to wait.
	holds bool
	// onlyTails makes it fail each ReadRoute.
	onlyTails bool
	// rooms are those that its reads have stated.
	rooms []uint64
}

type mockStream struct {
	relay              string
	node               *mockNode
	outgoing, incoming map[string]ledgerv1.Interest
	responses          chan *ledgerv1.CarryResponse
	end                context.CancelFunc
	// tacit is that of the request in hand.
	tacit bool
}

func (n *network) addLedger(t *testing.T, name string) {
	l := &mockLedger{
		net: n, name: name,
		key:      envelope.NewKey(envelope.NewSecret()),
		outgoing: map[string][]*ledgerv1.Head{}, incoming: map[string][]route.Receiver{}, carrier: map[string]string{},
		streams: map[*mockStream]bool{}, answers: map[ledgerv1.Admission]int{}, frozen: map[string]bool{},
		mute: map[string]bool{},
	}
	l.newValidator()
	n.do(func() {
		for _, peer := range n.ledgers {
			l.incoming[peer.name] = []route.Receiver{{
				Network: networkName, Source: peer.name, Destination: name, Root: peer.root,
			}}
			peer.incoming[name] = []route.Receiver{{
				Network: networkName, Source: name, Destination: peer.name, Root: l.root,
			}}
		}
		n.ledgers[name] = l
	})
	for range n.nodes {
		l.addNode(t)
	}
}

func (l *mockLedger) newValidator() {
	l.validator = identity.NewKey()
	l.root = quorum.Root([]ed25519.PublicKey{l.validator.Public().(ed25519.PublicKey)})
}

// seal adds a segment of one message to a route, and tells no relay.
func (l *mockLedger) seal(peer string, message []byte) {
	var start route.Cursor
	if head := l.head(peer); head.GetSegment() > 0 {
		start = route.Cursor{Segment: head.GetSegment(), Link: route.Hash(head.GetLink())}
	}
	body := codec.AppendBytes(nil, message)
	messages, _, err := new(merkle.Builder).HashRecords(body)
	seal := route.Seal{Network: networkName, Source: l.name, Destination: peer, Head: start.Next(messages)}
	block := route.Commit([][]byte{seal.Statement()})
	attestation, attestErr := quorum.Attest(l.root, []ed25519.PrivateKey{l.validator},
		quorum.Header{Height: seal.Head.Segment, Commitment: block.Root()})
	if err := errors.Join(err, attestErr); err != nil {
		panic(err)
	}
	delivery, err := envelope.NewSender(l.net.ledgers[peer].key.Public).Encrypt(start.Link, [][]byte{body},
		block.Prove(0, attestation))
	if err != nil {
		panic(err)
	}
	l.outgoing[peer] = append(l.outgoing[peer],
		&ledgerv1.Head{Segment: seal.Head.Segment, Link: seal.Head.Link[:], Delivery: delivery})
	for _, m := range l.musters {
		l.net.running.Go(func() { m.Sealed([]string{peer}) })
	}
}

// rotate seals a new trust root on the route, and signs with it from then on (R14).
func (l *mockLedger) rotate(peer string) {
	next := mockLedger{}
	next.newValidator()
	l.seal(peer, append([]byte{byte(route.Rotation)}, next.root.Encode()...))
	l.validator, l.root = next.validator, next.root
}

func (l *mockLedger) head(peer string) *ledgerv1.Head {
	head := &ledgerv1.Head{Peer: peer}
	if segments := l.outgoing[peer]; len(segments) > 0 {
		head.Segment, head.Link = segments[len(segments)-1].GetSegment(), segments[len(segments)-1].GetLink()
	}
	return head
}

func (l *mockLedger) delivery(peer string, segment uint64) []byte {
	delivery := slices.Clone(l.outgoing[peer][segment-1].GetDelivery())
	if l.forge {
		attestation := attestationIn(delivery)
		attestation[len(attestation)-1]++
	}
	return delivery
}

// attestationIn returns the part of a delivery that is its attestation, not a copy.
func attestationIn(delivery []byte) []byte {
	decoded, err := envelope.Decode(delivery)
	if err != nil {
		panic(err)
	}
	return decoded.Proof.Attestation
}

// tell sends a notice to the route's carriers, and another to its standbys.
func (l *mockLedger) tell(full, bare *ledgerv1.Head) {
	for s := range l.streams {
		switch s.outgoing[bare.GetPeer()] {
		case ledgerv1.Interest_INTEREST_DELIVERIES:
			l.respond(s, &ledgerv1.CarryResponse{Heads: []*ledgerv1.Head{full}})
		case ledgerv1.Interest_INTEREST_PROGRESS:
			l.respond(s, &ledgerv1.CarryResponse{Heads: []*ledgerv1.Head{bare}})
		default:
		}
	}
}

// push announces the route's last segment.
func (l *mockLedger) push(peer string) {
	full := l.head(peer)
	full.Delivery = l.delivery(peer, full.GetSegment())
	l.tell(full, l.head(peer))
	for _, m := range l.musters {
		for _, duty := range muster.Duties {
			l.net.running.Go(func() { m.Call(duty, peer, full.GetSegment()) })
		}
	}
}

func (l *mockLedger) receiver(peer string) route.Receiver {
	return l.incoming[peer][len(l.incoming[peer])-1]
}

func (l *mockLedger) cursor(peer string) *ledgerv1.Cursor {
	r := l.receiver(peer)
	return &ledgerv1.Cursor{
		Peer: peer, Pending: r.Cursor.Segment, PendingLink: r.Cursor.Link[:], TrustRoot: r.Root.Encode(),
		Full: l.full, Frozen: l.frozen[peer],
	}
}

// notify sends a route's cursor to its watchers, with the offer that caused it, if any.
func (l *mockLedger) notify(peer string, by *mockStream, offered uint64, admission ledgerv1.Admission) {
	for s := range l.streams {
		cursor := l.cursor(peer)
		if by != nil {
			cursor.Carrier, cursor.Offered = by.relay, offered
		}
		if s == by && s.tacit && admission == ledgerv1.Admission_ADMISSION_ACCEPTED {
			continue
		}
		if s == by {
			cursor.Admission = admission
		}
		if s == by || s.incoming[peer] != ledgerv1.Interest_INTEREST_UNSPECIFIED {
			l.respond(s, &ledgerv1.CarryResponse{Cursors: []*ledgerv1.Cursor{cursor}})
		}
	}
}

func (l *mockLedger) respond(s *mockStream, response *ledgerv1.CarryResponse) {
	if l.mute[s.relay] || s.node.silent || s.node.stuck && len(response.GetHeads()) > 0 && response.GetEcho() == 0 {
		return
	}
	if s.node.lie != nil {
		response = proto.CloneOf(response)
		s.node.lie(response)
	}
	select {
	case s.responses <- response:
	default:
		s.end()
	}
}

func (l *mockLedger) admit(s *mockStream, encoded []byte) {
	sealed, err := envelope.Decode(encoded)
	if err == nil {
		encoded, _ = sealed.Open(l.key)
	}
	delivery, err := route.DecodeDelivery(encoded)
	if err != nil {
		l.answers[ledgerv1.Admission_ADMISSION_INVALID]++
		return
	}
	peer, admission := delivery.Seal.Source, ledgerv1.Admission_ADMISSION_INVALID
	receiver := l.receiver(peer)
	// Like a real ledger, it compares an old segment with the link that it took then (R15).
	for _, earlier := range l.incoming[peer] {
		if earlier.Cursor.Segment == delivery.Seal.Head.Segment {
			receiver.Cursor = earlier.Cursor
		}
	}
	switch intake, err := receiver.Check(l.net.verifiers, delivery); {
	case l.full:
		admission = ledgerv1.Admission_ADMISSION_FULL
	case err == nil:
		admission = ledgerv1.Admission_ADMISSION_ACCEPTED
		l.incoming[peer], l.carrier[peer] = append(l.incoming[peer], intake.Next), s.relay
	case errors.Is(err, route.ErrReplay):
		admission = ledgerv1.Admission_ADMISSION_DUPLICATE
	case errors.Is(err, route.ErrGap):
		admission = ledgerv1.Admission_ADMISSION_GAP
	case errors.Is(err, route.ErrFork):
		admission, l.frozen[peer] = ledgerv1.Admission_ADMISSION_FROZEN, true
	}
	l.answers[admission]++
	l.notify(peer, s, delivery.Seal.Head.Segment, admission)
}

func (l *mockLedger) handle(s *mockStream, request *ledgerv1.CarryRequest) {
	response := &ledgerv1.CarryResponse{Echo: request.GetEcho()}
	l.announcements += len(request.GetAnnouncements())
	if s.tacit = request.GetTacit(); l.holds {
		response.CutsInUs, response.HoldIntervalUs = []int64{0}, 1000
	}
	for _, encoded := range request.GetDeliveries() {
		if s.node.drops {
			response.Cursors = append(response.Cursors, claimed(encoded))
			continue
		}
		l.admit(s, encoded)
	}
	for _, watch := range request.GetOutgoing() {
		s.outgoing[watch.GetPeer()] = watch.GetInterest()
		response.Heads = append(response.Heads, l.head(watch.GetPeer()))
	}
	for _, watch := range request.GetIncoming() {
		s.incoming[watch.GetPeer()] = watch.GetInterest()
		response.Cursors = append(response.Cursors, l.cursor(watch.GetPeer()))
	}
	l.respond(s, response)
}

func (l *mockLedger) caller(ctx context.Context) (relay string, muted bool) {
	key, _ := rpcserver.Caller(ctx)
	l.net.do(func() { relay, muted = l.net.relays[key], l.mute[l.net.relays[key]] || nodeOf(ctx).silent })
	return relay, muted
}

func (l *mockLedger) Carry(ctx context.Context, stream ledgerv1connect.LedgerServiceCarryServerStream) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	s := &mockStream{
		outgoing: map[string]ledgerv1.Interest{}, incoming: map[string]ledgerv1.Interest{},
		responses: make(chan *ledgerv1.CarryResponse, 4096), end: end, node: nodeOf(ctx),
	}
	s.relay, _ = l.caller(ctx)
	l.net.do(func() { l.streams[s] = true })
	defer l.net.do(func() { delete(l.streams, s) })
	var writer sync.WaitGroup
	defer writer.Wait()
	defer end()
	writer.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case response := <-s.responses:
				_ = stream.Send(response) // Receive reports a broken stream
			}
		}
	})
	for ctx.Err() == nil {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		l.net.do(func() {
			if !s.node.silent {
				l.handle(s, request)
			}
		})
	}
	return ctx.Err()
}

// read runs a unary request, which hangs while the caller is muted.
func (l *mockLedger) read(ctx context.Context, body func()) error {
	if _, muted := l.caller(ctx); muted {
		<-ctx.Done()
		return ctx.Err()
	}
	l.net.do(body)
	return nil
}

func (l *mockLedger) ReadRoute(
	ctx context.Context, request *ledgerv1.ReadRouteRequest,
) (*ledgerv1.ReadRouteResponse, error) {
	var fails bool
	if l.net.do(func() { fails = l.onlyTails }); fails {
		return l.UnimplementedLedgerServiceHandler.ReadRoute(ctx, request)
	}
	return l.readRoute(ctx, request)
}

func (l *mockLedger) readRoute(
	ctx context.Context, request *ledgerv1.ReadRouteRequest,
) (*ledgerv1.ReadRouteResponse, error) {
	response := &ledgerv1.ReadRouteResponse{}
	return response, l.read(ctx, func() {
		l.rooms = append(l.rooms, request.GetRoomBytes())
		if response.Head = l.head(request.GetPeer()); nodeOf(ctx).lie != nil {
			return
		}
		for n := request.GetAfter() + 1; n <= min(request.GetAfter()+8, response.GetHead().GetSegment()); n++ {
			response.Deliveries = append(response.Deliveries, l.delivery(request.GetPeer(), n))
		}
	})
}

func (l *mockLedger) ReadTails(
	ctx context.Context, request *ledgerv1.ReadTailsRequest, link ledgerv1connect.LedgerServiceReadTailsServerStream,
) error {
	for _, tail := range request.GetRoutes() {
		response, err := l.readRoute(ctx, tail)
		if err == nil {
			err = link.Send(&ledgerv1.ReadTailsResponse{Deliveries: response.GetDeliveries()})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *mockLedger) Survey(ctx context.Context, _ *ledgerv1.SurveyRequest) (*ledgerv1.SurveyResponse, error) {
	brief, node := &ledgerv1.Brief{}, nodeOf(ctx)
	response := &ledgerv1.SurveyResponse{Brief: brief}
	return response, l.read(ctx, func() {
		response.Height, l.surveys = node.height(), l.surveys+1
		for peer := range l.incoming {
			head, cursor := &ledgerv1.Head{}, l.cursor(peer)
			if !node.stuck && node.lie == nil {
				head = l.head(peer)
			}
			brief.Peers += peer + " "
			brief.Heads = append(brief.Heads, head.GetSegment())
			brief.Cursors = append(brief.Cursors, cursor.GetPending())
			brief.Open = append(brief.Open, !cursor.GetFull() && !cursor.GetFrozen())
		}
	})
}

func (l *mockLedger) Info(ctx context.Context, _ *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	response := &ledgerv1.InfoResponse{}
	return response, l.read(ctx, func() { response.Height, l.infos = nodeOf(ctx).height(), l.infos+1 })
}
