package catchup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
)

// faulty is a node whose answers are damaged.
type faulty struct {
	service
	record func(*ledgerv1.Block)
	writes func([]byte) []byte
}

func (f faulty) ReadChanges(
	ctx context.Context, request *catchupv1.ReadChangesRequest,
) (*catchupv1.ReadChangesResponse, error) {
	response, err := f.service.ReadChanges(ctx, request)
	for _, change := range response.GetChanges() {
		f.record(change.Record)
		change.Writes = f.writes(change.Writes)
	}
	return response, err
}

func (f faulty) ReadHistory(
	ctx context.Context, request *catchupv1.ReadHistoryRequest,
) (*catchupv1.ReadHistoryResponse, error) {
	response, err := f.service.ReadHistory(ctx, request)
	for _, record := range response.GetRecords() {
		f.record(record)
	}
	return response, err
}

func (f faulty) ReadState(
	ctx context.Context, request *catchupv1.ReadStateRequest,
) (*catchupv1.ReadStateResponse, error) {
	response, err := f.service.ReadState(ctx, request)
	if len(response.GetChunk()) > 0 {
		response.Chunk = f.writes(response.Chunk)
	}
	return response, err
}

func TestOneFaultyPeerChangesNothing(t *testing.T) {
	sound := func(*ledgerv1.Block) {}
	same := func(writes []byte) []byte { return writes }
	for name, fault := range map[string]faulty{
		"a write":         {record: sound, writes: func(w []byte) []byte { w[len(w)-1]++; return w }},
		"no writes":       {record: sound, writes: func([]byte) []byte { return nil }},
		"torn writes":     {record: sound, writes: func(w []byte) []byte { return w[:len(w)-1] }},
		"a log":           {record: func(r *ledgerv1.Block) { r.Logs = []byte("other") }, writes: same},
		"the seed":        {record: func(r *ledgerv1.Block) { r.Seed = []byte("other") }, writes: same},
		"the time":        {record: func(r *ledgerv1.Block) { r.TimeUnixMs++ }, writes: same},
		"the height":      {record: func(r *ledgerv1.Block) { r.Height++ }, writes: same},
		"the statements":  {record: func(r *ledgerv1.Block) { r.Statements = nil }, writes: same},
		"the attestation": {record: func(r *ledgerv1.Block) { r.Attestation[len(r.Attestation)-9]++ }, writes: same},
		"no attestation":  {record: func(r *ledgerv1.Block) { r.Attestation = nil }, writes: same},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := newLedger(t, newChain(), 4)
			nodes[1].lie = func(honest service) catchupv1connect.CatchUpServiceHandler {
				fault.service = honest
				return fault
			}
			nodes[1].restart()
			advance(100, nodes[1:]...)
			nodes[0].catchUp(0)
			nodes[0].check(100)
			advance(104, nodes[1:]...)
			nodes[0].catchUp(0)
			nodes[0].check(104)
		})
	}
}

func TestOneFaultyPeerSwellsNoBlock(t *testing.T) {
	c, junk := newChain(), strings.Repeat("x", 100<<10)
	sentences := func(record *ledgerv1.Block, text string) {
		record.Notices = (&event.Notice{Kind: event.Rotated, Text: text}).AppendTo(nil)
		record.Results = (&event.BatchResult{Results: []event.Result{{Code: event.Barred, Detail: text}}}).AppendTo(nil)
	}
	c.load = func(_ kv.Store, record *ledgerv1.Block) { sentences(record, "a sentence") }
	nodes := newLedger(t, c, 4)
	nodes[1].lie = func(honest service) catchupv1connect.CatchUpServiceHandler {
		return faulty{honest, func(record *ledgerv1.Block) {
			sentences(record, junk)
			record.Timing = &ledgerv1.Timing{Fresh: []string{junk}}
			tag := protowire.AppendTag(nil, 99, protowire.BytesType)
			record.ProtoReflect().SetUnknown(protowire.AppendString(tag, junk))
		}, slices.Clone[[]byte]}
	}
	nodes[1].restart()
	// It copies first the history, and then changes.
	for _, height := range []uint64{100, 104} {
		advance(height, nodes[1:]...)
		nodes[0].catchUp(0)
		nodes[0].check(height)
	}
	for height := uint64(1); height <= 104; height++ {
		if record, err := nodes[0].store.Block(height); proto.Size(record) > 4<<10 || err != nil {
			t.Fatalf("block %d has %d bytes: %v", height, proto.Size(record), err)
		}
	}
}

func TestRetiredKeysAttestNothing(t *testing.T) {
	for _, ahead := range []uint64{rotationHeight + 3, 100} {
		c := newChain()
		forged := *c
		forged.flavour, forged.forkAfter = 1, rotationHeight-2
		nodes := newLedger(t, c, 4)
		nodes[1].chain = &forged
		advance(forged.forkAfter, nodes...)
		advance(ahead, nodes[1:]...)
		nodes[3].stop()
		if err := nodes[0].attempt(0); err == nil {
			t.Fatal("one peer was believed against another")
		}
		nodes[0].check(forged.forkAfter)
		nodes[3].restart()
		nodes[0].catchUp(0)
		nodes[0].check(ahead)
	}
}

func TestOnePeerIsNotBelieved(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(100, nodes[1])
	if err := nodes[0].attempt(100); err == nil || nodes[0].store.Height() != 0 {
		t.Fatalf("at block %d: %v", nodes[0].store.Height(), err)
	}
}

func TestThreeEmptyValidatorsCopyAFourthThatHasTrimmedItsLog(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(rotationHeight+2, nodes[1])
	openbug.Shows(t, "A ledger with no off-site blocks halts if all but one of its validators lose their disks",
		nodes[0].attempt(rotationHeight+2))
}

// withWholeLogs returns four empty nodes that trim nothing.
func withWholeLogs(t *testing.T, c *chain) []*member {
	nodes := newLedger(t, c, 4)
	for _, node := range nodes {
		node.options.GenerationBytes = 0
		node.restart()
	}
	return nodes
}

func TestThreeEmptyValidatorsCopyTheFourthAfterARotation(t *testing.T) {
	nodes := withWholeLogs(t, newChain())
	advance(rotationHeight+2, nodes[1])
	must(t, nodes[0].attempt(rotationHeight+2))
	nodes[0].check(rotationHeight + 2)
}

// Up to there, whoever has the retired keys could have made the blocks.
func TestALonePeerIsNotBelievedUntilTheValidatorsInOfficeHaveAttestedABlock(t *testing.T) {
	nodes := withWholeLogs(t, newChain())
	advance(rotationHeight, nodes[1])
	if err := nodes[0].attempt(1); err == nil || nodes[0].store.Height() != 0 {
		t.Fatalf("at block %d: %v", nodes[0].store.Height(), err)
	}
}

func TestALonePeersBlocksMustLeadToTheOneThatProvesThem(t *testing.T) {
	c := newChain()
	nodes, forged := withWholeLogs(t, c), *c
	forged.flavour, forged.forkAfter = 1, 1
	other := withWholeLogs(t, &forged)[0]
	advance(rotationHeight+2, nodes[1], other)
	nodes[1].lie = func(honest service) catchupv1connect.CatchUpServiceHandler { return grafted{honest, other} }
	nodes[1].restart()
	if err := nodes[0].attempt(1); err == nil || nodes[0].store.Height() != 0 {
		t.Fatalf("at block %d: %v", nodes[0].store.Height(), err)
	}
}

// grafted gives its own history, and another's changes.
type grafted struct {
	service
	other *member
}

func (g grafted) ReadChanges(
	ctx context.Context, request *catchupv1.ReadChangesRequest,
) (*catchupv1.ReadChangesResponse, error) {
	return service{g.other.Node}.ReadChanges(ctx, request)
}

func TestOnlyTheLedgersNodesAreAnswered(t *testing.T) {
	node := newLedger(t, newChain(), 4)[0]
	advance(3, node)
	link, err := rpc.NewMuxClient(rpc.ClientConfig{
		Address: node.peer.Address, Server: node.peer.Key, Key: identity.NewKey(),
	})
	must(t, err)
	defer link.Close()
	stranger, ctx := catchupv1connect.NewCatchUpServiceClient(link.Client), t.Context()
	refused := func(_ any, err error) {
		t.Helper()
		if connect.CodeOf(err) != connect.CodePermissionDenied ||
			!strings.Contains(err.Error(), "only the nodes of ledger bank") {
			t.Errorf("got %v", err)
		}
	}
	refused(stranger.Tip(ctx, &catchupv1.TipRequest{}))
	refused(stranger.Commitment(ctx, &catchupv1.CommitmentRequest{Height: 1}))
	refused(stranger.ReadChanges(ctx, &catchupv1.ReadChangesRequest{First: 1}))
	refused(stranger.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: 1, Last: 1}))
	refused(stranger.Pin(ctx, &catchupv1.PinRequest{Height: 3}))
	refused(stranger.ReadState(ctx, &catchupv1.ReadStateRequest{Height: 3}))
}

// The faulty node is the first that node 0 asks.
func TestOneFaultyPeerChangesNoBlockOfTheFirstRelease(t *testing.T) {
	for name, fault := range map[string]faulty{
		"a write": {record: func(*ledgerv1.Block) {}, writes: func([]byte) []byte { return nil }},
		"a log": {
			record: func(r *ledgerv1.Block) { r.Logs = []byte("other") }, writes: func(w []byte) []byte { return w },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			c.unchained = 42
			nodes := newLedger(t, c, 4)
			nodes[1].lie = func(honest service) catchupv1connect.CatchUpServiceHandler {
				fault.service = honest
				return fault
			}
			nodes[1].restart()
			advance(40, nodes...)
			advance(42, nodes[1], nodes[2])
			if err := nodes[0].attempt(0); err == nil {
				t.Fatal("one of a block's two holders was believed against the other")
			}
			nodes[0].check(40)
			advance(42, nodes[3])
			nodes[0].catchUp(0)
			nodes[0].check(42)
		})
	}
}

func TestTheOnlyHolderOfABlockOfTheFirstReleaseCannotChangeIt(t *testing.T) {
	alter := func(record func(*ledgerv1.Block), writes string) faulty {
		return faulty{record: record, writes: func(own []byte) []byte { return append(own, writes...) }}
	}
	otherLogs := func(r *ledgerv1.Block) { r.Logs = []byte("other") }
	for name, lie := range map[string]struct {
		idle uint64
		faulty
	}{
		"other events":           {0, alter(otherLogs, "")},
		"events, in an idle one": {41, alter(otherLogs, "")},
		"writes, in an idle one": {41, alter(func(*ledgerv1.Block) {}, "\x01\x01kv")},
		"a later time":           {41, alter(func(r *ledgerv1.Block) { r.TimeUnixMs++ }, "")},
		"an earlier time":        {41, alter(func(r *ledgerv1.Block) { r.TimeUnixMs = 1 }, "")},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			c.unchained, c.idle = 41, lie.idle
			nodes := newLedger(t, c, 4)
			nodes[1].lie = func(honest service) catchupv1connect.CatchUpServiceHandler {
				lie.service = honest
				return lie.faulty
			}
			nodes[1].restart()
			advance(40, nodes...)
			advance(41, nodes[1])
			if err := nodes[0].attempt(0); !errors.Is(err, errFewCopies) {
				t.Errorf("with one holder, the attempt gives %v", err)
			}
			nodes[0].check(40)
			advance(41, nodes[2], nodes[3])
			nodes[0].catchUp(0)
			nodes[0].check(41)
		})
	}
}

func TestAPeerThatAStoredBlockHasRemovedIsNotAnswered(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	node := nodes[0]
	node.config.IsRemoved = func(key identity.PublicKey) bool { return key == nodes[3].peer.Key }
	node.restart()
	advance(3, node)
	for asker, refused := range map[*member]bool{nodes[2]: false, nodes[3]: true} {
		link, err := rpc.NewMuxClient(rpc.ClientConfig{
			Address: node.peer.Address, Server: node.peer.Key, Key: asker.config.Key,
		})
		must(t, err)
		_, err = catchupv1connect.NewCatchUpServiceClient(link.Client).ReadChanges(t.Context(),
			&catchupv1.ReadChangesRequest{First: 1})
		if link.Close(); (connect.CodeOf(err) == connect.CodePermissionDenied) != refused {
			t.Errorf("%s got %v", asker.peer.Name, err)
		}
	}
}
