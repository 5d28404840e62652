package history

import (
	"errors"
	"os"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
)

// besideSparesThatAreOff starts a node that lacks archived blocks. Of its five siblings it wants three to agree, and
// two run.
func besideSparesThatAreOff(t *testing.T, prepare func(*group, *Config)) (*group, *node, *disk) {
	g := newGroup(t)
	for rank := range 2 {
		n, d := g.start(rank, 0)
		awaitForgotten(t, n, d)
	}
	must(t, g.listeners[2].Close())
	config := Config{
		Archive: g.archiveOf(3), Key: g.keys[3], Witnesses: func() int { return 3 }, Follows: g.follows,
		Siblings: slices.Concat(g.places[:2], slices.Repeat([]ledger.Node{g.places[2]}, 3)),
	}
	prepare(g, &config)
	d := &disk{blocks: g.blocks, forgotten: forgettable}
	return g, start(t, config, d), d
}

func TestAValidatorGetsItsHistoryWhileAnotherAndTheSparesAreOff(t *testing.T) {
	for _, versioned := range []bool{true, false} {
		g, n, d := besideSparesThatAreOff(t, func(_ *group, config *Config) { config.Versioned = versioned })
		until(t, "it has covered the gap", func() bool { return d.covered.Load() == forgettable })
		g.checkServes(n)
	}
}

func TestTooFewSiblingsSettleNothingThatTheBlocksDoNotProve(t *testing.T) {
	for name, prepare := range map[string]func(*group, *Config){
		"the span's objects are gone": func(g *group, _ *Config) { must(t, os.Remove(objects(g.dir, "blocks")[0])) },
		"its blocks form no chain": func(g *group, config *Config) {
			config.Follows = func(previous, block *ledgerv1.Block) error {
				if block.GetHeight() <= SpanBlocks {
					return nil
				}
				return g.follows(previous, block)
			}
		},
	} {
		_, n, _ := besideSparesThatAreOff(t, prepare)
		if _, err := n.Block(t.Context(), 1); !errors.Is(err, ErrOutOfReach) {
			t.Errorf("%s, and the read gives %v", name, err)
		}
	}
}

// seating has the named siblings be validators of a set of four.
func seating(config *Config, validators ...string) {
	for i, name := range []string{"a", "b"} {
		config.Siblings[i].Name = name
	}
	config.Seated = func(siblings []string) bool {
		return len(slices.DeleteFunc(slices.Clone(siblings), func(name string) bool {
			return !slices.Contains(validators, name)
		})) > 1
	}
}

func TestTwoValidatorsOfFourGiveAThirdItsHistoryWithoutTheArchive(t *testing.T) {
	_, n, d := besideSparesThatAreOff(t, func(g *group, config *Config) {
		away := g.dir + "-away"
		must(t, os.Rename(g.dir, away))
		t.Cleanup(func() { must(t, os.Rename(away, g.dir)) })
		config.Versioned, config.Needed = true, func() ([]uint64, error) { return []uint64{3}, nil }
		seating(config, "a", "b")
	})
	until(t, "it has covered the gap", func() bool { return d.covered.Load() == forgettable })
	until(t, "it has the proof that it needs", func() bool {
		_, err := n.Keep(3)
		return err == nil
	})
}

func TestAValidatorAndASpareVouchForNoSpan(t *testing.T) {
	_, n, _ := besideSparesThatAreOff(t, func(_ *group, config *Config) { seating(config, "a") })
	if _, err := n.vouched(t.Context(), 0, false); err == nil {
		t.Error("their pin was taken")
	}
}
