package ledgertest

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func errorOf[T any](_ T, err error) error { return err }

// checkRoles tries every request as everyone.
func checkRoles(s *session) {
	try := func(c *ledger.Client) map[string]error {
		stream := s.carry(c, ledgerv1.Interest_INTEREST_PROGRESS).stream
		_, evidence := c.Evidence(s.ctx, &ledgerv1.EvidenceRequest{Peer: s.name})
		if connect.CodeOf(evidence) == connect.CodeNotFound {
			evidence = nil // the caller got as far as hearing that nobody is frozen
		}
		incoming := c.IncomingAtOne(s.ctx, &ledgerv1.IncomingRequest{}, func([]*ledgerv1.IncomingCall) {})
		if connect.CodeOf(incoming) == connect.CodeInvalidArgument {
			incoming = nil // the caller got as far as hearing that it named no service
		}
		_, _, adminLog := c.AdminLog(s.ctx, 1, 1)
		tails := c.ReadTails(s.ctx, []*ledgerv1.ReadRouteRequest{{Peer: s.name}}, func(int, [][]byte) {})
		return map[string]error{
			"Evidence":  evidence,
			"Incoming":  incoming,
			"Carry":     errorOf(stream.Receive()),
			"ReadRoute": errorOf(c.ReadRoute(s.ctx, &ledgerv1.ReadRouteRequest{Peer: s.name})),
			"ReadTails": tails,
			"Rotations": errorOf(c.Rotations(s.ctx, &ledgerv1.RotationsRequest{})),
			"Survey":    errorOf(c.Survey(s.ctx, &ledgerv1.SurveyRequest{})),
			"Info":      errorOf(c.Info(s.ctx, &ledgerv1.InfoRequest{})),
			"Submit":    errorOf(c.Submit(s.ctx, &ledgerv1.SubmitRequest{})),
			"Follow": c.Follow(s.ctx, &ledgerv1.FollowRequest{From: 1, To: 1},
				func(*ledgerv1.FollowResponse) error { return nil }),
			"Find":      errorOf(c.Find(s.ctx, &ledgerv1.FindRequest{From: 1, To: 1})),
			"Lookup":    errorOf(c.Lookup(s.ctx, &ledgerv1.LookupRequest{})),
			"Pairs":     errorOf(c.Pairs(s.ctx, &ledgerv1.PairsRequest{})),
			"Held":      errorOf(c.Held(s.ctx, &ledgerv1.HeldRequest{})),
			"Pending":   errorOf(c.Pending(s.ctx, &ledgerv1.PendingRequest{})),
			"Unsettled": errorOf(c.Unsettled(s.ctx, &ledgerv1.UnsettledRequest{})),
			"Routes":    errorOf(c.Routes(s.ctx, &ledgerv1.RoutesRequest{})),
			"Inbox":     errorOf(c.Inbox(s.ctx, &ledgerv1.InboxRequest{})),
			"Registry":  errorOf(c.Registry(s.ctx, &ledgerv1.RegistryRequest{})),
			"AdminLog":  adminLog,
			"Documents": errorOf(c.Documents(s.ctx, &ledgerv1.DocumentsRequest{WantsFrom: 1})),
			"Query":     errorOf(c.Query(s.ctx, &ledgerv1.QueryRequest{Service: mirrorService})),

			"Withdrawals": errorOf(c.Withdrawals(s.ctx, &ledgerv1.WithdrawalsRequest{})),
		}
	}
	forRelays := strings.Fields("Carry ReadRoute ReadTails Rotations Survey Info")
	forMembers := strings.Fields("Survey Info Submit Follow Find Lookup Pairs Held Routes Inbox Registry " +
		"Query Evidence Pending Unsettled Withdrawals AdminLog Incoming Documents")
	forReaders := strings.Fields("Survey Info Follow Find Lookup Pairs Held Routes Registry Evidence Pending " +
		"Unsettled Withdrawals AdminLog")
	reader := identity.NewKey()
	s.change(registry.Change{SetKey: &registry.NamedKey{
		Name: s.name, Key: registry.Key(identity.Public(reader)), Role: registry.RoleReader,
	}})
	for _, caller := range []struct {
		name    string
		client  *ledger.Client
		allowed []string
		refusal connect.Code
	}{
		{"a relay", s.relay, forRelays, connect.CodePermissionDenied},
		{"a gateway", s.gateway, forMembers, connect.CodePermissionDenied},
		{"the admin", s.admin, forMembers, connect.CodePermissionDenied},
		{"a reader", s.dial(reader), forReaders, connect.CodePermissionDenied},
		{"an unregistered key", s.dial(identity.NewKey()), nil, connect.CodePermissionDenied},
		{"no key", s.dial(nil), nil, connect.CodeUnauthenticated},
	} {
		results := try(caller.client)
		methods := ledgerv1.File_ferry_ledger_v1_ledger_proto.Services().Get(0).Methods().Len()
		if methods != len(results) {
			s.Fatalf("the service has %d methods, and this check tries %d", methods, len(results))
		}
		for method, err := range results {
			if !slices.Contains(caller.allowed, method) {
				s.wantCode(method+" by "+caller.name, err, caller.refusal)
			} else if err != nil {
				s.Errorf("%s by %s: %v", method, caller.name, err)
			}
		}
	}
	_, err := s.gateway.Admin(s.ctx, registry.Change{RemoveRelay: s.name})
	if refused, ok := errors.AsType[*ledger.RefusedError](err); !ok || refused.Code != event.Rejected {
		s.Errorf("a gateway's change to the registry: got %v, want a rejection", err)
	}
}

// checkRevocation sees that roles follow the registry, on streams that are open too.
func checkRevocation(s *session) {
	key := identity.NewKey()
	node, client := nodeOf("newcomer", key), s.dial(key)
	s.change(registry.Change{SetRelay: &node})
	c := s.carry(client, ledgerv1.Interest_INTEREST_DELIVERIES)
	c.head()
	s.change(registry.Change{RemoveRelay: node.Name})
	s.wantCode("a removed relay's stream", c.end(), connect.CodePermissionDenied)

	s.change(registry.Change{SetGateway: &node})
	removed := false
	err := client.Follow(s.ctx, &ledgerv1.FollowRequest{}, func(*ledgerv1.FollowResponse) error {
		if !removed {
			removed = s.change(registry.Change{RemoveGateway: node.Name}) > 0
		}
		return nil
	})
	if s.wantCode("a removed gateway's stream", err, connect.CodePermissionDenied); !removed {
		s.Error("a new gateway got no block")
	}
}

func checkLimits(s *session) {
	huge := [][]byte{make([]byte, rpc.DefaultMaxMessageBytes+1)}
	s.wantCode("an oversized Submit", errorOf(s.gateway.Submit(s.ctx, &ledgerv1.SubmitRequest{Transactions: huge})),
		connect.CodeResourceExhausted)
	s.wantCode("a relay's oversized Submit",
		errorOf(s.relay.Submit(s.ctx, &ledgerv1.SubmitRequest{Transactions: huge})), connect.CodePermissionDenied)
	c := s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS)
	_ = c.stream.Send(&ledgerv1.CarryRequest{Deliveries: huge})
	s.wantCode("an oversized Carry request", c.end(), connect.CodeResourceExhausted)

	many := slices.Repeat([]*ledgerv1.CallRef{{}}, 50_000)
	s.wantCode("50,000 look-ups", errorOf(s.gateway.Lookup(s.ctx, &ledgerv1.LookupRequest{Calls: many})),
		connect.CodeResourceExhausted)
	s.wantCode("a batch of nonsense",
		errorOf(s.gateway.Submit(s.ctx, &ledgerv1.SubmitRequest{Transactions: [][]byte{[]byte("nonsense")}})),
		connect.CodeInvalidArgument)
	s.wantCode("an unknown route", errorOf(s.relay.ReadRoute(s.ctx, &ledgerv1.ReadRouteRequest{Peer: "nobody"})),
		connect.CodeNotFound)
	s.wantCode("a pair with no names",
		errorOf(s.gateway.Inbox(s.ctx, &ledgerv1.InboxRequest{Pairs: []*ledgerv1.InboxRead{{}}})),
		connect.CodeInvalidArgument)

	limit := int(s.info().GetMaxBatchOps())
	s.send("largest", limit, 0)
	if _, _, err := s.gateway.Transact(s.ctx,
		slices.Repeat([]txn.Op{Send(s.name, echoService, "k", nil)}, limit+1)...); err == nil {
		s.Error("a batch of one operation over the limit ran")
	}
}

// checkBatches sees that a session's batches run in order and once, however they are submitted.
func checkBatches(s *session) {
	id, from := NewSession(s.Gateway), s.info().GetHeight()+1
	sign := func(ledger string, sequence uint64) []byte {
		batch := txn.Batch{
			Session: id, Sequence: sequence,
			Ops: []txn.Op{Send(s.name, echoService, s.name+string(rune('0'+sequence)), nil)},
		}
		return batch.Sign(txn.Target{Network: s.Network, Ledger: ledger}, s.Gateway)
	}
	submit := func(want ledgerv1.Admission, next uint64, batches ...[]byte) {
		s.Helper()
		response, err := s.gateway.Submit(s.ctx, &ledgerv1.SubmitRequest{Transactions: batches})
		if must(s.T, err); response.GetAdmission() != want || response.GetNextSequence() != next {
			s.Fatalf("the answer is %v, want %s and next sequence %d", response, want, next)
		}
	}
	first, second, third := sign(s.Ledger, 1), sign(s.Ledger, 2), sign(s.Ledger, 3)
	submit(invalid, 1, sign("elsewhere", 1))
	submit(gap, 1, second)
	submit(gap, 2, first, third)
	submit(accepted, 3, first, second)

	ran, done := uint64(0), errors.New("done")
	err := s.gateway.Follow(s.ctx, &ledgerv1.FollowRequest{
		From: from, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_RESULTS},
	}, func(response *ledgerv1.FollowResponse) error {
		for batch, err := range event.Results(response.GetBlock().GetResults()) {
			if must(s.T, err); batch.Session != id {
				continue
			}
			if ran++; batch.Sequence != ran || batch.Results[0].Code != event.Saved || batch.Results[0].Index != ran {
				s.Fatalf("run %d of the session is %+v", ran, batch)
			}
			switch ran {
			case 2:
				submit(accepted, 4, first, second, third)
			case 3:
				return done
			}
		}
		return nil
	})
	if !errors.Is(err, done) {
		s.Fatal(err)
	}
}

var allSections = []ledgerv1.Section{1, 2, 3, 4, 5, 6, ledgerv1.Section_SECTION_PROOF}

func (s *session) blocks(from, to uint64, sections ...ledgerv1.Section) (blocks []*ledgerv1.Block) {
	s.Helper()
	must(s.T, s.gateway.Follow(s.ctx, &ledgerv1.FollowRequest{From: from, To: to, Sections: sections},
		func(response *ledgerv1.FollowResponse) error {
			blocks = append(blocks, response.GetBlock())
			return nil
		}))
	return blocks
}

// sameBlock compares attestations that may vary by what they prove.
func (s *session) sameBlock(a, b *ledgerv1.Block) bool {
	if !s.running.VaryingAttestations {
		return proto.Equal(a, b)
	}
	root := s.registry().Root
	bare := func(block *ledgerv1.Block) *ledgerv1.Block {
		attested, err := s.Verifiers.Attested(root, block.GetAttestation())
		if err != nil || attested.Height != block.GetHeight() ||
			attested.Commitment != route.Commit(block.GetStatements()).Root() {
			s.Errorf("the attestation of block %d proves %+v, with error %v", block.GetHeight(), attested, err)
		}
		block = proto.CloneOf(block)
		block.Attestation = nil
		return block
	}
	return proto.Equal(bare(a), bare(b))
}

// checkFollow sees that history is what was shown live, and that every statement is attested (R11).
func checkFollow(s *session) {
	saved := s.send("call", 1, 10)
	end := s.info().GetHeight() + 3
	live := s.blocks(1, end, allSections...)
	if uint64(len(live)) != end || !slices.EqualFunc(live, s.blocks(1, end, allSections...), s.sameBlock) {
		s.Fatalf("two readings of blocks 1 to %d differ", end)
	}
	root := s.registry().Root
	for i, block := range live {
		if i > 0 && block.GetTimeUnixMs() < live[i-1].GetTimeUnixMs() {
			s.Errorf("the time of block %d runs backwards", block.GetHeight())
		}
		for position := range block.GetStatements() {
			if _, err := s.Verifiers.Check(root,
				route.Commit(block.GetStatements()).Prove(position, block.GetAttestation())); err != nil {
				s.Errorf("statement %d of block %d: %v", position, block.GetHeight(), err)
			}
		}
	}
	whole, part := live[saved-1], s.blocks(saved, saved, ledgerv1.Section_SECTION_RESULTS)[0]
	if len(whole.GetStatements()) == 0 || whole.GetSteps() == 0 || whole.GetTransactionBytes() == 0 {
		s.Errorf("the block that saved a call has no seal, steps or bytes: %v", whole)
	}
	if !bytes.Equal(part.GetResults(), whole.GetResults()) || len(part.GetStatements()) > 0 {
		s.Errorf("asked for results alone, got %v", part)
	}
}

// checkReads follows one call that waits for a worker through every read.
func checkReads(s *session) {
	s.carry(s.relay, ledgerv1.Interest_INTEREST_PROGRESS).deliver(s.peer.Call(workerService, "job"), accepted)
	pair := &ferryv1.Pair{From: s.name + "/" + echoService, To: s.Ledger + "/" + workerService}
	s.await("the call to wait in its inbox", func() bool {
		inbox, err := s.gateway.Inbox(s.ctx,
			&ledgerv1.InboxRequest{Service: workerService, Pairs: []*ledgerv1.InboxRead{{Pair: pair, Limit: 2}}})
		must(s.T, err)
		calls := inbox.GetInboxes()[0].GetCalls()
		return len(calls) == 1 && string(calls[0].GetPayload()) == "job"
	})
	pairs, err := s.gateway.Pairs(s.ctx, &ledgerv1.PairsRequest{Pairs: []*ferryv1.Pair{pair}})
	if must(s.T, err); pairs.GetPairs()[0].GetReceived() != 1 || pairs.GetPairs()[0].GetInbound() != 0 {
		s.Errorf("the pair is %v, want one call received and none decided", pairs)
	}
	held, err := s.gateway.Held(s.ctx, &ledgerv1.HeldRequest{Service: workerService})
	if must(s.T, err); len(held.GetPairs()) != 1 || held.GetPairs()[0].GetHold() != ferryv1.Hold_HOLD_WORKER {
		s.Errorf("the held pairs are %v, want one that waits for its worker", held)
	}
	query, err := s.gateway.Query(s.ctx, &ledgerv1.QueryRequest{Service: mirrorService, Inputs: [][]byte{{1}, {2}}})
	if must(s.T, err); !slices.EqualFunc(query.GetOutputs(), [][]byte{{1}, {2}}, bytes.Equal) {
		s.Errorf("the query gave %v, want its inputs", query)
	}
}
