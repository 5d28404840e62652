package comet_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet"
	cometattest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

const junkCount, junkRefusal = 1000, "filled with unsound transactions"

// junkVerifier tells a test of each junk attestation that a node checks.
type junkVerifier struct {
	route.Verifier
	checking func(attestation string)
}

func (v junkVerifier) Verify(root, attestation []byte) (route.Attested, error) {
	if bytes.HasPrefix(attestation, []byte("junk")) {
		v.checking(string(attestation))
	}
	return v.Verifier.Verify(root, attestation)
}

// withJunkProposer starts a ledger whose liar adds unsound announcements to each of its proposals.
func withJunkProposer(t *testing.T, checking func(node int, isLast bool)) *switchboard {
	s := newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		tell := func(attestation string) { checking(node, attestation == fmt.Sprint("junk", junkCount-1)) }
		cfg.Verifiers = route.NewVerifiers(map[string]route.Verifier{
			quorum.Kind:      junkVerifier{quorum.Verifier{}, tell},
			cometattest.Kind: junkVerifier{cometattest.Verifier{}, tell},
		})
	})
	s.settle()
	cfg := s.config(liar)
	claim := route.Claim{
		Topic: route.KeyTopic, Network: cfg.Network, Ledger: cfg.Genesis.Peers[0].Name, Height: 1,
		Value: route.Key{Number: 1 << 60}.Append(nil),
	}
	var junk, bodies [][]byte
	for i := range junkCount {
		proof := route.Proof{Statement: claim.Statement(), Attestation: fmt.Append(nil, "junk", i)}
		tx := route.EncodeAnnouncement(nil, proof.Append(nil))
		junk, bodies = append(junk, tx), append(bodies, comet.BodyOf(tx))
	}
	forger, given := comet.NewForger(cfg), map[int]bool{}
	s.follow(func(p *comet.Packet) [][]byte {
		switch {
		case p.From != liar:
		case p.Lane == 1 && len(p.Raw) > 0 && !given[p.To]:
			given[p.To] = true
			return append([][]byte{p.Raw}, bodies...)
		case p.Kind() == "proposal" && forger.Stuff(p, junk):
			clear(given)
		}
		return [][]byte{p.Raw}
	})
	return s
}

func (s *switchboard) callUntil(what string, condition func() bool) {
	s.until(what, func() bool {
		s.resend(liar, s.nextCall())
		return condition()
	})
}

func TestABlockOfCostlyUnsoundTransactionsIsNotDecided(t *testing.T) {
	var finished atomic.Bool
	s := withJunkProposer(t, func(_ int, isLast bool) {
		time.Sleep(20 * time.Millisecond)
		finished.CompareAndSwap(false, isLast)
	})
	s.callUntil("the junk is refused", func() bool {
		return finished.Load() || strings.Count(s.log.String(), junkRefusal) >= 2
	})
	if s.audit(0, s.save(0)); finished.Load() {
		t.Error("a node has checked all of the junk")
	}
}
