// Package golden_test pins what each version of the rules does, so that no change to a block's result
// can ship under an old number (R17). It shares no fixture with other tests, whose needs may change.
package golden_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"hash"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

var record = flag.Bool("record", false, "add the digests that testdata lacks; none is ever replaced")

func TestR17EachVersionOfTheRulesKeepsItsResults(t *testing.T) {
	for rules := uint32(broker.OldestRules); rules <= broker.NewestRules; rules++ {
		path := fmt.Sprintf("testdata/rules-%d.txt", rules)
		file, _ := os.ReadFile(path) // a new version has none
		pinned := map[string]string{}
		for line := range strings.Lines(string(file)) {
			digest, name, _ := strings.Cut(strings.TrimSpace(line), " ")
			pinned[name] = digest
		}
		told := maps.Clone(stories)
		for since, later := range storiesSince {
			if rules >= since {
				maps.Copy(told, later)
			}
		}
		maps.Copy(told, faults)
		for _, name := range slices.Sorted(maps.Keys(told)) {
			t.Run(fmt.Sprint(name, " ", rules), func(t *testing.T) {
				switch got, want := play(t, rules, told[name]), pinned[name]; {
				case want == "" && *record:
					file = fmt.Appendln(file, got, name)
					if err := os.WriteFile(path, file, 0o644); err != nil {
						t.Fatal(err)
					}
				case want == "":
					t.Errorf("%s has no digest for %q: run this test with -record", path, name)
				case got != want:
					t.Errorf("under rules %d, %q has other state, events or statements than before. "+
						"Validators on two builds would disagree: apply the change under a new version only, as "+
						"docs/operate/upgrades.md describes", rules, name)
				}
			})
		}
	}
}

// world is two ledgers, and the digest of every block that they have made.
type world struct {
	*testing.T
	a, b   *brokertest.Ledger
	digest hash.Hash
	keys   int
	rules  uint32
	terms  registry.Terms
}

func play(t *testing.T, rules uint32, s story) string {
	terms := brokertest.Terms()
	if s.terms != nil {
		s.terms(&terms)
	}
	second := app
	second.Version, second.Previous, second.Callback = 2, &app, nil
	services := map[string]contract.Contract{"app": second, "mute": {}}
	ledgers := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services, Rules: rules},
		brokertest.Spec{Name: "b", Services: services, Rules: rules})
	w := &world{T: t, a: ledgers[0], b: ledgers[1], digest: sha256.New(), rules: rules, terms: terms}
	for _, l := range ledgers {
		w.step(l)
	}
	s.play(w)
	return fmt.Sprintf("%x", w.digest.Sum(nil)[:16])
}

func run(l *brokertest.Ledger, transactions ...[]byte) brokertest.Block {
	l.Env.Proposal.Seed = sha256.Sum256(fmt.Append(nil, l.Name, l.Env.Height))
	return l.Step(transactions...)
}

func (w *world) hashResult(l *brokertest.Ledger, block brokertest.Block) {
	for _, err := range block.Errors {
		fmt.Fprintln(w.digest, err == nil)
	}
	fmt.Fprintf(w.digest, "%x %x %v\n", block.Events.Digest(), block.Statements, block.Due)
	for _, key := range slices.Sorted(maps.Keys(l.State)) {
		fmt.Fprintf(w.digest, "%x %x\n", key, sha256.Sum256(l.State[key]))
	}
}

// step makes a block, and hashes all that validators compare.
func (w *world) step(l *brokertest.Ledger, transactions ...[]byte) {
	block := run(l, transactions...)
	w.hashResult(l, block)
	// An engine's digest follows the order of the keys' first writes.
	seen := map[string]bool{}
	for _, key := range block.Written {
		if !seen[key] {
			seen[key] = true
			fmt.Fprintf(w.digest, "%x\n", key)
		}
	}
}

func (w *world) do(l *brokertest.Ledger, ops ...txn.Op) { w.step(l, l.Sign("gateway", ops...)) }

func (w *world) change(l *brokertest.Ledger, changes ...registry.Change) {
	var ops []txn.Op
	for _, change := range changes {
		ops = append(ops, txn.Op{Kind: txn.Admin, Body: change.Encode()})
	}
	w.step(l, l.Sign("admin", ops...))
}

// carry makes so many round trips.
func (w *world) carry(trips int) {
	for range trips {
		w.step(w.b, w.a.Pending(w.b)...)
		w.step(w.a, w.b.Pending(w.a)...)
	}
}

// calls makes a Send from a/app to a service of b for each payload.
func (w *world) calls(service string, lane uint8, payloads ...string) (ops []txn.Op) {
	for _, payload := range payloads {
		w.keys++
		ops = append(ops, txn.Op{
			Kind: txn.Send, Service: "app", Key: fmt.Sprint("k", w.keys), Lane: lane,
			Peer: contract.Address{Ledger: "b", Service: service}, Body: []byte(payload),
		})
	}
	return ops
}
