package sighting

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

var rootOfBank = route.TrustRoot{Data: []byte("its validators")}

// amongSilentMembers returns the book of a node of port. Unless it keeps its vigil, a sleep is a standstill to it.
func amongSilentMembers(t *testing.T) *Book { return amongSilentMembersWith(t, "") }

func amongSilentMembersWith(t *testing.T, file string) *Book {
	b := Open(Config{
		File: file, Ledger: "port", Registry: func() (*registry.Registry, error) { return new(registry.Registry), nil },
		Incoming:        func(...string) ([]route.Receiver, error) { return []route.Receiver{{Root: rootOfBank}}, nil },
		AskForDismissal: func(ctx context.Context, _ *registry.Registry, _ func(bool)) { <-ctx.Done() },
		AskSource: func(
			ctx context.Context, _ *registry.Registry, _ string, _ route.TrustRoot, _ func(bool), _ func(),
		) {
			<-ctx.Done()
		},
	}, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { b.KeepVigil(t.Context()) })
	return b
}

func TestASourceThatHangsHoldsUpOneBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 300 * time.Millisecond
		b := amongSilentMembers(t)
		go b.KeepVigil(t.Context())
		for since := time.Duration(0); since < 3*assuredFor; since += step {
			if asking := b.IsAsking("bank"); asking != (since < VigilPatience) || b.MayBeDismissed() {
				t.Fatalf("after %v, asking is %v", since, asking)
			}
			time.Sleep(step)
		}
	})
}

func TestANodeThatHasStoodStillAsksAgainBeforeItSigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, sealed := amongSilentMembers(t), time.Now()
		for _, c := range []struct {
			after time.Duration
			waits bool
		}{{0, false}, {fresh, true}, {VigilPatience + 1, false}, {fresh, true}} {
			time.Sleep(c.after)
			b.Assured("bank", 1, sealed)
			if source, others := b.IsAsking("bank"), b.MayBeDismissed(); source != c.waits || others != c.waits {
				t.Fatalf("%v after the seal it waits for the source: %v, and for others: %v", time.Since(sealed),
					source, others)
			}
		}
	})
}

func TestARelaysAssuranceTakesAFreshQuorumThatHasNotSettled(t *testing.T) {
	faults := map[string]func(third *Book){
		"none":           func(*Book) {},
		"settled":        func(b *Book) { b.config.Settlement = func(string) []byte { return []byte{} } },
		"behind":         func(b *Book) { b.SetBehind(true) },
		"another key":    func(b *Book) { b.config.Key = identity.NewKey() },
		"another ledger": func(b *Book) { b.config.Ledger = "customs" },
		"two are old":    func(*Book) { time.Sleep(assuredFor) },
	}
	for name, fault := range faults {
		synctest.Test(t, func(t *testing.T) {
			b, words := amongSilentMembers(t), map[string]*sightingv1.AssureResponse{}
			go b.KeepVigil(t.Context())
			var nodes []ledger.Node
			for i, key := range []ed25519.PrivateKey{identity.NewKey(), identity.NewKey(), identity.NewKey()} {
				nodes = append(nodes, ledger.Node{Name: fmt.Sprint("bank.node", i), Key: identity.Public(key)})
				node := Open(Config{Ledger: "bank", Key: key, Incoming: func(...string) ([]route.Receiver, error) {
					return make([]route.Receiver, 1), nil
				}}, b.logger)
				if i == 2 {
					fault(node)
				}
				words[nodes[i].Name], _ = service{node}.Assure(t.Context(), &sightingv1.AssureRequest{Peer: "port"})
			}
			b.config.NodesOf = func(string, route.TrustRoot) ([]ledger.Node, int) { return nodes, 3 }
			_, _ = service{b}.Bring(t.Context(), &sightingv1.BringRequest{Source: "bank", Assurances: words})
			if assured := !b.IsAsking("bank"); assured != (name == "none") {
				t.Errorf("with the fault %q, assured is %v", name, assured)
			}
		})
	}
}

func TestBothWaysToASourcesWordGoByItsRoutesRoot(t *testing.T) {
	b, roots := amongSilentMembers(t), make(chan route.TrustRoot, 2)
	b.config.NodesOf = func(_ string, root route.TrustRoot) ([]ledger.Node, int) {
		roots <- root
		return nil, 1
	}
	b.config.AskSource = func(
		_ context.Context, _ *registry.Registry, _ string, root route.TrustRoot, _ func(bool), _ func(),
	) {
		roots <- root
	}
	_, _ = service{b}.Bring(t.Context(), &sightingv1.BringRequest{Source: "bank"})
	b.IsAsking("bank")
	for range cap(roots) {
		if root := <-roots; !root.Equal(rootOfBank) {
			t.Errorf("it goes by %v", root)
		}
	}
}

func TestASilentSourceHasOneQuestionAtATimeAndIsNotAwaitedAfterALull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open atomic.Int32
		b := amongSilentMembers(t)
		b.config.AskSource = func(
			ctx context.Context, _ *registry.Registry, _ string, _ route.TrustRoot, _ func(bool), _ func(),
		) {
			defer open.Add(-1)
			if open.Add(1) > 1 {
				t.Error("two questions share the link")
			}
			<-ctx.Done()
		}
		go b.KeepVigil(t.Context())
		b.IsAsking("bank")
		for _, lull := range []time.Duration{renewAfter, renewAfter, 4 * assuredFor, 4 * assuredFor} {
			if time.Sleep(lull); b.IsAsking("bank") {
				t.Errorf("a block waits again after %v", lull)
			}
		}
	})
}

func TestASealThatWasDatedAheadDoesNotTurnFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, sealed := amongSilentMembers(t), time.Now().Add(time.Minute)
		go b.KeepVigil(t.Context())
		b.Assured("bank", 1, sealed)
		time.Sleep(time.Minute)
		if b.Assured("bank", 1, sealed); !b.IsAsking("bank") {
			t.Error("it passes for the source's word")
		}
	})
}

func TestALateSealIsNoWordOfASourceWhoseLeadWasNeverSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sealed := time.Now().Add(time.Minute)
		time.Sleep(time.Minute)
		b := amongSilentMembers(t)
		var wrong error
		if b.Assured("bank", 1, sealed); !b.IsAsking("bank") {
			wrong = errors.New("a seal that is a minute old passes for the source's word")
		}
		openbug.Shows(t, "A ledger that its settlement did not stop can run while the survivor is away", wrong)
	})
}

// A word that is dated a minute ago may be as old, so only an answer to this node's last challenge stands for it.
func TestARelayAloneCarriesTheCallsOfASourceWithAWrongClock(t *testing.T) {
	meanwhile := map[string]func(*Book, []byte) []byte{
		"nothing":           func(_ *Book, challenge []byte) []byte { return challenge },
		"no challenge":      func(*Book, []byte) []byte { return nil },
		"a guess":           func(*Book, []byte) []byte { return make([]byte, 16) },
		"another challenge": func(b *Book, _ []byte) []byte { return b.vigil.challengeTo("customs") },
		"a long wait":       func(_ *Book, challenge []byte) []byte { time.Sleep(assuredFor); return challenge },
	}
	for name, then := range meanwhile {
		synctest.Test(t, func(t *testing.T) {
			b, key, saidMs := amongSilentMembers(t), identity.NewKey(), time.Now().Add(-time.Minute).UnixMilli()
			go b.KeepVigil(t.Context())
			b.config.NodesOf = func(string, route.TrustRoot) ([]ledger.Node, int) {
				return []ledger.Node{{Name: "node", Key: identity.Public(key)}}, 1
			}
			bring := func(text []byte) []byte {
				word := &sightingv1.AssureResponse{TimeUnixMs: saidMs, Signature: ed25519.Sign(key, text)}
				reply, _ := service{b}.Bring(t.Context(), &sightingv1.BringRequest{
					Source: "bank", Assurances: map[string]*sightingv1.AssureResponse{"node": word},
				})
				return reply.GetChallenge()
			}
			if challenge := then(b, bring(assurance("bank", "port", saidMs))); challenge != nil {
				bring(answer("bank", "port", challenge))
			}
			if assured := !b.IsAsking("bank"); assured != (name == "nothing") {
				t.Errorf("after %s, assured is %v", name, assured)
			}
		})
	}
}
