package comet

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
)

// with returns a content that goes on with more transactions.
func (c *content) with(partial bool, txs ...[]byte) *content {
	var ids []hash
	for _, tx := range txs {
		ids = append(ids, sha256.Sum256(tx))
	}
	return &content{c.extended(ids, partial), slices.Concat(c.bodies, txs)}
}

func TestAManifestHasOneEncodingOfItsParts(t *testing.T) {
	m := contentOf(5)
	for part := range maxParts {
		m = m.with(true, []byte{byte(part)})
		for _, want := range []*content{m, m.with(false), m.with(false, []byte("last"))} {
			got, err := decodeManifest(5, want.encoded)
			if err != nil || got.id != want.id || got.partial != want.partial || !slices.Equal(got.parts, want.parts) ||
				!slices.Equal(got.txs, want.txs) {
				t.Fatalf("%d parts decode as %+v: %v", part+1, got, err)
			}
		}
	}
	whole := contentOf(5, []byte("a"), []byte("b"))
	for name, tail := range map[string][]byte{
		"a part past the end": {0, 3}, "parts out of order": {0, 2, 0, 1}, "partial with no part": {0},
		"partial with a loose transaction": {0, 1, 0}, "another last byte": {0, 2, 1},
	} {
		if _, err := decodeManifest(5, slices.Concat(whole.encoded, tail)); err == nil {
			t.Errorf("a manifest with %s is valid", name)
		}
	}
	partial := newCouncil(4).propose(m.manifest, nil)
	if _, err := decodeCandidate(bft.ReadProposal, 5, partial); err == nil {
		t.Error("a partial manifest can be proposed")
	}
}

func TestOnlyTheSameStartIsExtended(t *testing.T) {
	start := contentOf(5).with(true, []byte("a"))
	otherSeed := contentOf(5)
	otherSeed.choices.Seed[0]++
	for name, test := range map[string]struct {
		next *content
		want bool
	}{
		"another part":        {start.with(true, []byte("b")), true},
		"the whole":           {start.with(false), true},
		"itself":              {start, false},
		"no part":             {contentOf(5, []byte("a")), false},
		"a longer first part": {contentOf(5).with(true, []byte("a"), []byte("b")).with(false), false},
		"other transactions":  {contentOf(5).with(true, []byte("b")).with(false), false},
		"another seed":        {otherSeed.with(true, []byte("a")).with(false), false},
	} {
		if got := test.next.extends(start.manifest); got != test.want {
			t.Errorf("%s: extends is %v", name, got)
		}
	}
	if whole := start.with(false); whole.with(false, []byte("b")).extends(whole.manifest) {
		t.Error("a whole manifest is extended")
	}
}

// A node that runs each part as it comes, and one that sees only the decided block, must sign the same result.
func TestABlockIsTheSameHoweverManyOfItsPartsRanAhead(t *testing.T) {
	gateway := identity.NewKey()
	cfg := bankConfig(gateway)
	first := contentOf(2).with(true, batchOf("bank", gateway, 1, 2))
	second := first.with(true, batchOf("bank", gateway, 2, 3))
	whole := second.with(false, batchOf("bank", gateway, 3, 4))
	var results []hash
	for _, seen := range [][]*content{{whole}, {first, whole}, {second, whole}, {first, second, whole}} {
		s := must(store.Open(t.TempDir(), store.Options{}))
		genesis := must(newExecutor(cfg).execute(s.Begin(), nil, contentOf(1, cfg.Genesis.Encode())))
		genesis.draft.Seal()
		x := &execution{executor: newExecutor(cfg), draft: s.Begin(), last: genesis.record}
		for _, c := range seen[:len(seen)-1] {
			if block := must(x.advance(c)); block != nil {
				t.Fatal("a partial content gave a block")
			}
		}
		block := must(x.advance(whole))
		if block.out.Stats.Saved != 9 || block.skipped != 0 {
			t.Errorf("after %d contents the block saved %d calls, and skipped %d batches", len(seen),
				block.out.Stats.Saved, block.skipped)
		}
		results = append(results, event.CommitmentOf(block.record))
		block.draft.Abandon()
		must(0, s.Close())
	}
	if distinct := slices.Compact(results); len(distinct) != 1 {
		t.Errorf("the block had %d results", len(distinct))
	}
}

func TestAPartsTransactionsAreWrittenOnceAndReadBack(t *testing.T) {
	large := func(fill byte) []byte { return bytes.Repeat([]byte{fill}, leastPartBytes) }
	first := contentOf(5).with(true, large(1))
	small := first.with(true, []byte("small"))
	third := small.with(true, large(2))
	whole, rival := third.with(false, []byte("last")), contentOf(5, []byte("rival"))

	underEachRules(t, func(t *testing.T, rules uint32) {
		disk := vfs.NewMem()
		r := recentOn(t, disk, rules)
		// Parts are gathered side by side, so the first may come again after a later one.
		for _, c := range []*content{first, small, third, first, rival, whole} {
			must(0, r.keep(c))
		}
		r.stop()
		path := "consensus/recent-1"
		if rules >= journalRules {
			path = "ledger/journal-00000000000000000005"
		}
		if size := must(disk.Stat(path)).Size(); size > 2*leastPartBytes+4096 {
			t.Errorf("two large transactions took %d bytes", size)
		}
		r = recentOn(t, disk, rules)
		for _, want := range []*content{whole, rival} {
			if got := r.content(5, want.id); got == nil || !slices.EqualFunc(got.bodies, want.bodies, bytes.Equal) {
				t.Errorf("a content of %d transactions is not read back", len(want.bodies))
			}
		}
	})
}

func TestAProposalBindsItsManifest(t *testing.T) {
	c := newCouncil(4)
	p := contentOf(5, []byte("a"), []byte("b")).manifest
	encoded := c.propose(p, nil)
	if decoded, err := decodeCandidate(bft.ReadProposal, 5, encoded); err != nil || decoded.id != p.id ||
		c.CheckProposal(decoded.Block) != nil {
		t.Fatalf("an honest proposal: %v", err)
	}
	for i := range encoded {
		encoded[i] ^= 1
		if decoded, err := decodeCandidate(bft.ReadProposal, 5, encoded); err == nil &&
			c.CheckProposal(decoded.Block) == nil && decoded.id != p.id {
			t.Errorf("byte %d changes the manifest of a valid proposal", i)
		}
		encoded[i] ^= 1
	}
	if _, err := decodeManifest(5, contentOf(5, make([][]byte, maxBlockTransactions+1)...).encoded); err == nil {
		t.Error("a manifest with too many transactions is valid")
	}
}
