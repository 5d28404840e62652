package process

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/ops/hint"
)

// A restore goes back past no block that this machine has, or remembers.

// checkNotPast refuses a tip that a stopped node has gone past.
func checkNotPast(p *process, signed uint64, tip hindsight.Tip, hasOtherData bool) error {
	if dir := p.Layout.NodeData(p.Name); hasOtherData {
		// Data that cannot be read is what a restore is for, and is kept.
		if own, _ := comet.ReachOf(storedConfig(p)); own > tip.Height {
			return hint.Next(
				fmt.Errorf("%s has block %d, and this data ends at block %d", p.Name, own, tip.Height),
				"restore from %s instead", hint.Quote(dir))
		}
	}
	if signed > tip.Height {
		return hint.Next(fmt.Errorf("the watermark of %s shows that it signed block %d, and this data ends at block %d",
			p.Name, signed, tip.Height), findLater)
	}
	return nil
}

// checkNotTraced refuses a tip that the machine remembers a node going past, whose watermark may have been put back.
func checkNotTraced(p *process, signed *watermark.File, tip hindsight.Tip, givenUp uint64) error {
	traced, err := tracedBy(p, signed)
	if err != nil || traced <= max(tip.Height, givenUp) {
		return err
	}
	return hint.Next(
		fmt.Errorf("this machine remembers that %s signed block %d, and this data ends at block %d",
			p.Name, traced, tip.Height),
		findLater+"; if that block was of a false history, run `ferry vouch` first")
}

// forgetTraced lets the nodes sign again at a height whose block was given up, unless that is zero.
func forgetTraced(local []*process, givenUp uint64) (err error) {
	for _, p := range local {
		for _, trace := range tracesOf(p) {
			if givenUp > 0 {
				err = errors.Join(err, watermark.Lower(trace, givenUp-1))
			}
		}
	}
	return err
}

// retract has a node forget that it signed its last block.
func retract(p *process, signed *watermark.File) error {
	if err := forgetTraced([]*process{p}, signed.Previous().Height+1); err != nil {
		return err
	}
	return signed.Retract()
}

// tracedBy returns the last block that the machine remembers a node signing.
func tracedBy(p *process, signed *watermark.File) (last uint64, _ error) {
	search, err := hindsight.Open(vfs.Default, p.Layout.NodeState(p.Name), p.Verifiers, nil)
	if err != nil {
		return 0, err
	}
	for _, trace := range tracesOf(p) {
		traced, err := signed.Traced(trace, search.Word())
		if err != nil {
			return 0, err
		}
		last = max(last, traced)
	}
	return last, nil
}

const findLater = "restore from data that has that block: going on from here could undo saved or executed calls"
