package ledger_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// A dated node gives its last block an age.
type dated struct {
	*witness
	age time.Duration
}

func (d dated) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return &ledgerv1.InfoResponse{Height: 7, TimeUnixMs: 1 << 40, AgeMs: d.age.Milliseconds()}, nil
}

func TestS2OneNodeDoesNotSetTheLedgersClock(t *testing.T) {
	sound := dated{says(7, ""), time.Minute}
	for _, lie := range []time.Duration{-1000 * time.Hour, 0, time.Hour} {
		nodes := serve(t, 4, dated{says(7, ""), lie}, sound, sound, sound)
		for range orders {
			info, err := clientOf(t, nodes).Info(t.Context(), &ledgerv1.InfoRequest{})
			if must(t, err); info.AgeMs != sound.age.Milliseconds() {
				t.Fatalf("beside a node that says %v, the age is %d ms", lie, info.AgeMs)
			}
		}
	}
}

// A clerk answers queries in its own way, and all else truly.
type clerk struct {
	*witness
	failure error
}

func (c clerk) Query(ctx context.Context, request *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	response, _ := c.witness.Query(ctx, request)
	return response, c.failure
}

func clerks(code connect.Code, texts ...string) (all []clerk) {
	for _, text := range texts {
		all = append(all, clerk{says(7, "truth"), connect.NewError(code, text)})
	}
	return all
}

func TestS2OneNodeDoesNotWordAContractsRefusal(t *testing.T) {
	nodes := serve(t, 4, clerks(connect.CodeInvalidArgument, "lie", "truth", "truth", "truth")...)
	for range 3 * orders {
		_, err := clientOf(t, nodes).Query(t.Context(), &ledgerv1.QueryRequest{})
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.HasSuffix(err.Error(), "truth") {
			t.Fatalf("got %v", err)
		}
	}
}

func TestAnInputThatMayEndANodeGoesToOneAtATime(t *testing.T) {
	all := clerks(connect.CodeFailedPrecondition, slices.Repeat([]string{"it has not returned"}, 4)...)
	client := clientOf(t, serve(t, 4, all...))
	expect := func(code connect.Code, reached int) {
		t.Helper()
		for range 3 {
			_, err := client.Query(t.Context(), &ledgerv1.QueryRequest{})
			asked := slices.DeleteFunc(slices.Clone(all), func(c clerk) bool { return c.asked.Load() == 0 })
			if connect.CodeOf(err) != code || len(asked) != reached {
				t.Fatalf("%d nodes got the input, and the answer is %v", len(asked), err)
			}
		}
	}
	expect(connect.CodeUnavailable, 1)
	client.EndQuarantines()
	expect(connect.CodeFailedPrecondition, 2)
}

func TestAnInputThatANodeTurnsAwayGoesToTheNext(t *testing.T) {
	for stopping := range 4 {
		all := slices.Repeat([]clerk{{witness: says(7, "truth")}}, 4)
		all[stopping] = clerks(connect.CodeUnavailable, "this node is stopping")[0]
		_, err := clientOf(t, serve(t, 4, all...)).Query(t.Context(), &ledgerv1.QueryRequest{})
		must(t, err)
	}
}

func TestALyingTasterDelaysOneInputOnce(t *testing.T) {
	for liar := range 4 {
		all := slices.Repeat([]clerk{{witness: says(7, "truth")}}, 4)
		all[liar] = clerks(connect.CodeFailedPrecondition, "it has not returned")[0]
		client := clientOf(t, serve(t, 4, all...))
		ask := func(input string) error {
			_, err := client.Query(t.Context(), &ledgerv1.QueryRequest{Inputs: [][]byte{[]byte(input)}})
			return err
		}
		if err := ask("first"); err != nil && !errors.As(err, new(*ledger.WithheldError)) {
			t.Fatal(err)
		}
		must(t, ask("second"))
		client.EndQuarantines()
		must(t, ask("first"))
	}
}

// A dawdler never answers a submission while it is the one that dawdles.
type dawdler struct {
	*witness
	dawdles atomic.Bool
}

func (d *dawdler) Submit(ctx context.Context, _ *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	if d.dawdles.Load() {
		<-ctx.Done()
	}
	return &ledgerv1.SubmitResponse{}, ctx.Err()
}

func TestA12ANodeCannotTeachItsClientEndlessPatience(t *testing.T) {
	all := make([]*dawdler, 4)
	for i := range all {
		all[i] = &dawdler{witness: says(7, "")}
	}
	nodes := serve(t, 4, all...)
	client := clientOf(t, nodes)
	slow := slices.Index(nodes, client.Node())
	all[slow].dawdles.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := client.SubmitWithin(ctx, time.Hour, &ledgerv1.SubmitRequest{}); client.Node() == nodes[slow] {
		t.Errorf("the client has stayed, with error %v", err)
	}
}

// A prover shows one attestation, whatever block it is asked for.
type prover struct {
	*witness
	attestation []byte
}

func (p prover) Follow(
	_ context.Context, _ *ledgerv1.FollowRequest, stream ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	return stream.Send(&ledgerv1.FollowResponse{Block: &ledgerv1.Block{Attestation: p.attestation}})
}

func TestS2OneAttestationOutweighsALiarAndANodeThatIsCutOff(t *testing.T) {
	seats := newSeats(4, 4)
	root, header, signatures := seats[0].root, quorum.Header{Height: 9}, map[int][]byte{}
	for position, validator := range quorum.Validators(root.Data) {
		holder := slices.IndexFunc(seats, func(s seat) bool { return validator.Equal(s.key.Public()) })
		signatures[position] = header.Sign(root, seats[holder].key)
	}
	attestation := comet.Attest(root, header, signatures)
	old, down := prover{witness: says(2, "old")}, prover{witness: refuses(connect.CodeUnavailable)}
	for name, c := range map[string]struct {
		third, fourth prover
		want          string
	}{
		"a proof":                      {prover{says(9, "new"), attestation}, down, ""},
		"a boast":                      {prover{witness: says(9, "new")}, down, "old"},
		"a history that a quorum left": {prover{says(9, "new"), attestation}, old, "old"},
	} {
		client := clientOf(t, serveSeated(t, root, seats, old, old, c.third, c.fourth))
		if got, err := client.Registry(t.Context(), &ledgerv1.RegistryRequest{}); string(got.GetRegistry()) != c.want {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

// A splitter sends so many megabytes ahead of the last block's events.
type splitter struct {
	*replica
	own          *chain
	pieces, sent atomic.Int64
	// showLast lets it have the last block, and done is called once it has sent the pieces or been cut off.
	showLast, done func()
}

func (s *splitter) Follow(
	ctx context.Context, request *ledgerv1.FollowRequest, stream ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	piece := &ledgerv1.FollowResponse{More: true, Block: &ledgerv1.Block{Logs: make([]byte, 1<<20)}}
	own := replica{chain: s.own}
	own.lie.Store(new(lie(func(_ context.Context, _ *chain, block *ledgerv1.Block) (err error) {
		if block.Height < chainLength {
			return nil
		}
		defer s.done()
		for left := s.pieces.Load(); left > 0 && err == nil; left-- {
			block.Logs, err = nil, stream.Send(piece)
			s.sent.Add(1)
		}
		return err
	})))
	return own.Follow(ctx, request, stream)
}

func TestOneNodeCannotMakeAClientHoldMuchMoreThanTheTrueBlock(t *testing.T) {
	const lone = ledger.LoneBytes >> 20
	for name, megabytes := range map[string]struct{ inUse, others int64 }{
		"a liar": {16 * lone, 1}, "a large block": {lone + 2, lone + 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t)
			last := c.blocks[chainLength]
			last.Logs = make([]byte, megabytes.others<<20)
			c.attest(last, periodOf(chainLength))
			all := make([]*splitter, 4)
			for i := range all {
				// The ledger is quiet until the node in use is done, so that node owes no block.
				own, gate := &chain{t: t, validators: c.validators, blocks: c.blocks}, make(chan struct{})
				own.shown = append(slices.Clone(c.shown[:chainLength]), gate)
				all[i] = &splitter{replica: &replica{chain: c}, own: own}
				all[i].showLast, all[i].done = sync.OnceFunc(func() { close(gate) }), func() {
					for _, s := range all {
						s.showLast()
					}
				}
				all[i].pieces.Store(megabytes.others)
			}
			nodes := serve(t, attached, all...)
			for i := range nodes {
				nodes[i].Genesis = string(c.root(0).Encode())
			}
			client := clientOf(t, nodes)
			var inUse *splitter
			tail(t, c, client, func(block *ledgerv1.Block) {
				if block.Height == chainLength-1 {
					inUse = all[slices.Index(nodes, client.Node())]
					inUse.pieces.Store(megabytes.inUse)
					inUse.showLast()
				}
			})
			if sent := inUse.sent.Load(); sent > 8*lone {
				t.Errorf("the client took %d MiB from one node", sent)
			}
		})
	}
}
