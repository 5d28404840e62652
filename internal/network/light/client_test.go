package light

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// A succession is a ledger's sets of validators. Each hands over after ten blocks.
type succession []validators

func successionOf(sizes ...int) (s succession) {
	for _, size := range sizes {
		s = append(s, newValidators(size))
	}
	return s
}

func (s succession) block(height uint64) (*ledgerv1.Block, error) {
	from, to := s[height/10-1], s[height/10]
	claim := route.Claim{
		Topic: route.RotationTopic, Network: "net", Ledger: "bank", Height: height, Value: to.root().Encode(),
	}
	statements := [][]byte{claim.Statement()}
	signed, err := quorum.Attest(from.root(), from,
		quorum.Header{Height: height, Commitment: route.Commit(statements).Root()})
	return &ledgerv1.Block{Statements: statements, Attestation: append([]byte{0}, signed...)}, err
}

// nodes tell of the succession, and each holds the key at its place in the last set.
func (s succession) nodes(places ...int) (sources []Source) {
	last := s[len(s)-1]
	settings := &registry.Registry{Root: last.root()}
	for i := range s[1:] {
		settings.Rotations = append(settings.Rotations, uint64(10*i+10))
	}
	for _, place := range places {
		prover, proofs := new(Prover), proofsOf(place, last[min(place, len(last)):min(place+1, len(last))]...)
		sources = append(sources, Source{nodeAt(place),
			func(_ context.Context, request *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
				answer := prover.Answer(request, uint64(10*len(s)-5), settings, s.block)
				answer.Proofs = proofs
				return answer, nil
			}})
	}
	return sources
}

func edited(sources []Source, edit func(node int, answer *lightv1.OfficeResponse)) (changed []Source) {
	for _, source := range sources {
		changed = append(changed, Source{source.Node,
			func(ctx context.Context, request *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
				answer, err := source.Ask(ctx, request)
				edit(int(source.Key[0]), answer)
				return answer, err
			}})
	}
	return changed
}

func (s succession) origin(t *testing.T) Origin {
	return Origin{"net", "bank", []route.TrustRoot{s[0].root()}, time.Time{}, filepath.Join(t.TempDir(), "bank.anchor")}
}

func readerOf(origin Origin) *Client {
	return New(Config{Origin: origin, Verifiers: attest.NewVerifiers()})
}

// expect has a client ask some nodes. With no validators wanted, it must fail.
func expect(t *testing.T, c *Client, want validators, nodes ...[]Source) error {
	t.Helper()
	set, err := c.Confirm(t.Context(), slices.Concat(nodes...))
	if (err == nil) != (want != nil) || err == nil && !set.Root.Equal(want.root()) {
		t.Fatalf("got a set of %d, want %d: %v", set.size, len(want), err)
	}
	return err
}

func TestAReaderFollowsEveryRotationAndNeedsOnlyAQuorumOfTheLastSet(t *testing.T) {
	s := successionOf(append(slices.Repeat([]int{7}, 200), 4)...)
	_ = expect(t, readerOf(s.origin(t)), s[200], s.nodes(0, 1, 3))
	_ = expect(t, readerOf(s.origin(t)), nil, s.nodes(0, 1, 4, 5, 6))
}

func TestARotationThatTheSetDidNotAttestLeadsNowhere(t *testing.T) {
	s, invented := successionOf(4), successionOf(4, 1)
	_ = expect(t, readerOf(s.origin(t)), nil, invented.nodes(0))
	_ = expect(t, readerOf(s.origin(t)), s[0], invented.nodes(0), s.nodes(1, 2, 3))
}

func TestRetiredKeysMisleadNoReaderThatHasHeardOfTheirSuccessors(t *testing.T) {
	s := successionOf(4, 4)
	origin, forged := s.origin(t), succession{s[0], newValidators(1)}
	if err := expect(t, readerOf(origin), nil, forged.nodes(0), s.nodes(3)); !errors.Is(err, ErrForked) {
		t.Errorf("beside one sound node, got %v", err)
	}
	_ = expect(t, readerOf(origin), nil, s[:1].nodes(0, 1, 2), s.nodes(3))

	_ = expect(t, readerOf(origin), s[1], s.nodes(1, 2, 3))
	_ = expect(t, readerOf(origin), nil, forged.nodes(0))
	_ = expect(t, readerOf(origin), nil, s[:1].nodes(0, 1, 2, 3))
}

func TestASetIsUsedOnlyWithinItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := successionOf(4)
		c := readerOf(s.origin(t))
		_ = expect(t, c, s[0], s.nodes(0, 1, 2))
		_ = expect(t, c, s[0])
		time.Sleep(Lease)
		c.Attested(s[0].root(), time.Now().Add(-Lease))
		c.Attested(s[0].root(), time.Now().Add(time.Hour))
		c.Attested(newValidators(4).root(), time.Now())
		_ = expect(t, c, nil, s.nodes(0, 1))
		c.Attested(s[0].root(), time.Now())
		_ = expect(t, c, s[0])
	})
}

func TestAReviewEndsALeaseThatRetiredKeysKeepRenewing(t *testing.T) {
	s := successionOf(4, 4)
	for _, liar := range []succession{s[:1], {s[0], newValidators(1)}} {
		c := readerOf(s.origin(t))
		c.Attested(s[0].root(), time.Now())
		c.Review(t.Context(), slices.Concat(liar.nodes(0), s.nodes(3)))
		c.Attested(s[0].root(), time.Now())
		_ = expect(t, c, nil, liar.nodes(0))
	}
}

func TestTrustExpiresUnlessItIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := successionOf(4, 4)
		origin := s.origin(t)
		running := readerOf(origin)
		for range 3 {
			time.Sleep(TrustingPeriod)
			_ = expect(t, running, s[0], s[:1].nodes(0, 1, 2))
		}
		time.Sleep(TrustingPeriod + time.Second)
		running.Attested(s[0].root(), time.Now())
		for _, c := range []*Client{running, readerOf(origin)} {
			for _, err := range []error{expect(t, c, nil, s.nodes(0, 1, 2, 3)), c.Level(s[0].root())} {
				if !errors.Is(err, ErrExpired) {
					t.Errorf("got %v", err)
				}
			}
		}
		if err := origin.Trust(s[1].root()); err != nil {
			t.Fatal(err)
		}
		_ = expect(t, running, s[1], s.nodes(0, 1, 2))
	})
}

func TestRetiredKeysMisleadNoReaderAfterTheTrustingPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := successionOf(4, 4)
		origin := s.origin(t)
		origin.Founded = time.Now()
		inTouch, relay, cutOff := origin, origin, readerOf(origin)
		inTouch.File, relay.File = origin.File+"-other", ""
		for range 2 {
			time.Sleep(TrustingPeriod)
			_ = expect(t, readerOf(inTouch), s[1], s.nodes(0, 1, 2))
		}
		for _, c := range []*Client{cutOff, readerOf(origin)} {
			for _, err := range []error{c.Level(s[0].root()), expect(t, c, nil, s[:1].nodes(0, 1, 2))} {
				if !errors.Is(err, ErrExpired) {
					t.Errorf("a reader with only an old network file got %v", err)
				}
			}
		}
		_ = expect(t, readerOf(relay), s[1], s.nodes(0, 1, 2))
	})
}

func TestTheLaterOfTheFileAndTheAnchorStands(t *testing.T) {
	s := successionOf(4, 4, 4)
	origin := s.origin(t)
	_ = expect(t, readerOf(origin), s[0], s[:1].nodes(0, 1, 2))
	origin.Roots = append(origin.Roots, s[1].root())
	_ = expect(t, readerOf(origin), nil, s[:1].nodes(0, 1, 2))
	_ = expect(t, readerOf(origin), s[2], s.nodes(0, 1, 2))
	_ = expect(t, readerOf(origin), nil, s[:2].nodes(0, 1, 2))

	if err := os.WriteFile(origin.File, []byte("{"), 0o600); err != nil {
		t.Fatal(err)
	}
	_ = expect(t, readerOf(origin), nil, s[:2].nodes(0, 1, 2))
}

func TestOnlyAQuorumOfItsKeysNamesASetsSuccessorWithoutTheBlock(t *testing.T) {
	s := successionOf(4, 4)
	for holders, want := range map[int]validators{2: nil, 3: s[1]} {
		lost := edited(s.nodes(0, 1, 2, 3), func(node int, answer *lightv1.OfficeResponse) {
			if answer.Rotations = nil; node < holders {
				answer.Proofs = proofsOf(node, s[0][node], s[1][node])
			}
		})
		_ = expect(t, readerOf(s.origin(t)), want, lost)
	}
}

func TestANodeThatProvesNothingHasNoSeat(t *testing.T) {
	s := successionOf(4)
	var posing []Source
	for place := range 3 {
		posing = append(posing, Source{nodeAt(place),
			func(context.Context, *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
				return nil, connect.NewError(connect.CodeUnimplemented, "no such method")
			}})
	}
	_ = expect(t, readerOf(s.origin(t)), nil, posing)
	_ = expect(t, readerOf(s.origin(t)), nil, s.nodes(0), posing[1:])
}

func TestADateFromAClockThatWasAheadIsPutRightAtTheNextContact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := successionOf(4)
		origin := s.origin(t)
		if err := origin.store(Anchor{Root: s[0].root(), Seen: time.Now().AddDate(1, 0, 0)}); err != nil {
			t.Fatal(err)
		}
		running := readerOf(origin)
		_ = expect(t, running, s[0], s.nodes(0, 1, 2))
		time.Sleep(TrustingPeriod + time.Second)
		_ = expect(t, running, nil, s.nodes(0, 1, 2))
		_ = expect(t, readerOf(origin), nil, s.nodes(0, 1, 2))
	})
}

// The stored date is the true one, and the clock is a year behind it until the sleep.
func TestAClockThatWasBehindEndsNoTrust(t *testing.T) {
	for _, stands := range []time.Duration{0, TrustingPeriod + 2*storeEvery} {
		synctest.Test(t, func(t *testing.T) {
			s, right := successionOf(4), time.Now().AddDate(1, 0, 0)
			origin := s.origin(t)
			if err := origin.store(Anchor{Root: s[0].root(), Seen: right}); err != nil {
				t.Fatal(err)
			}
			for range 3 {
				_ = expect(t, readerOf(origin), s[0], s.nodes(0, 1, 2))
				time.Sleep(stands / 2)
			}
			time.Sleep(time.Until(right))
			if err := readerOf(origin).Err(); (err == nil) != (stands == 0) {
				t.Errorf("after a clock that stood for %v: %v", stands, err)
			}
			time.Sleep(TrustingPeriod + time.Second)
			_ = expect(t, readerOf(origin), nil, s.nodes(0, 1, 2))
		})
	}
}

func TestAHungNodeHoldsUpFewCanvasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := successionOf(4)
		hung := Source{nodeAt(3), func(ctx context.Context, _ *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		c := readerOf(s.origin(t))
		for _, want := range []time.Duration{objectionWait, 0} {
			began := time.Now()
			if _ = expect(t, c, s[0], s.nodes(0, 1, 2), []Source{hung}); time.Since(began) != want {
				t.Errorf("it took %v, want %v", time.Since(began), want)
			}
			time.Sleep(Lease)
		}
	})
}

func TestANameThatGetsAnotherKeyLosesItsSeat(t *testing.T) {
	s := successionOf(4)
	c, former := New(Config{Origin: s.origin(t), Verifiers: attest.NewVerifiers()}), s.nodes(0)[0]
	for _, expected := range []Node{former.Node, {former.Name, nodeAt(9).Key}} {
		c.Expect(expected)
		c.Meet(t.Context(), former.Node, former.Ask)
		if holds := c.Set().Holds(former.Name); holds != (expected == former.Node) {
			t.Errorf("under key %v it has a seat: %t", expected.Key, holds)
		}
	}
}

// The anchor is a node's own, so it has no height. One node was put back to between the two rotations.
func TestAValidatorThatIsBehindUpholdsTheSetInOffice(t *testing.T) {
	s := successionOf(4, 4, 4)
	s[2][0] = s[1][0]
	c := readerOf(s.origin(t))
	if err := c.Level(s[2].root()); err != nil {
		t.Fatal(err)
	}
	ahead := edited(s[:2].nodes(0), func(_ int, answer *lightv1.OfficeResponse) { answer.Height = 99 })
	boasting := edited(s.nodes(1), func(_ int, answer *lightv1.OfficeResponse) { answer.Height = 1000 })
	_ = expect(t, c, nil, ahead, boasting, s.nodes(2))
	_ = expect(t, c, s[2], s[:2].nodes(0), s.nodes(1, 2))
}

func TestARotationBetweenHearingAndJudgingIsNoFork(t *testing.T) {
	s := successionOf(4, 4)
	c, node := readerOf(s.origin(t)), s.nodes(0)[0]
	word, err := c.Hear(t.Context(), node.Node, node.Ask)
	if err = errors.Join(err, c.Level(s[1].root())); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Judge(time.Now(), []*Word{word}); errors.Is(err, ErrForked) {
		t.Fatal(err)
	}
	_ = expect(t, c, s[1], s.nodes(0, 1, 2))
}

// An order seats one of four validators, which names the four until it has the order's block.
func TestAReaderGoesBackOnlyToASetThatIsInOffice(t *testing.T) {
	former := successionOf(4)
	seated, origin := succession{former[0][:1]}, former.origin(t)
	origin.Roots = append(origin.Roots, seated[0].root())
	c, other := readerOf(origin), readerOf(origin)
	_ = expect(t, c, nil, former.nodes(0))
	_ = expect(t, c, seated[0], seated.nodes(0))
	_ = expect(t, other, former[0], former.nodes(0, 1, 2))
}

func TestRetiredKeysMisleadNoReaderThatIsCutOff(t *testing.T) {
	s := successionOf(4, 4)
	_ = expect(t, readerOf(s.origin(t)), s[1], s.nodes(0, 1, 2))
	var wrong error
	if _, err := readerOf(s.origin(t)).Confirm(t.Context(), s[:1].nodes(0, 1, 2)); err == nil {
		wrong = errors.New("it takes the retired set to be in office")
	}
	openbug.Shows(t, "Retired keys can mislead a reader that is cut off", wrong)
}
