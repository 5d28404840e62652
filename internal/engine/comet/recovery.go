package comet

import (
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/watermark"
)

// Stopped is a node that an operator's command keeps from starting, with its watermark.
type Stopped struct {
	Name   string
	Config Config
	Mark   watermark.Mark
}

// state is the place of the directory with the watermark. A generation that cannot be read is about to be replaced.
func (s Stopped) state() Place {
	g, _ := generation.Read(s.Config.Disk, s.Config.stateDir())
	return Place{g, s.Mark.Height, s.Mark.Digest}
}

func (s Stopped) checkFits(what string, p Place, g generation.Generation) error {
	if p.Fits(g) {
		return nil
	}
	return fmt.Errorf("the %s of %s has a block %d that is no part of generation %s", what, s.Name, p.Height, g)
}

// AfterVouch returns the generation for the nodes of one machine, all of which fit it. Unless one is named, it is new,
// and its base is the last block that any of them has.
func AfterVouch(nodes []Stopped, named generation.Generation, nowMs int64) (generation.Generation, error) {
	next, latest, ends := generation.Generation{Number: 1, VouchedMs: nowMs}, 0, make([]Place, len(nodes))
	for i, node := range nodes {
		end, err := EndOf(node.Config)
		if err != nil {
			return next, fmt.Errorf("read the data of %s: %w", node.Name, err)
		}
		if ends[i] = end.Place; end.Height > next.Height {
			latest, next.Height, next.Commitment = i, end.Height, end.Commitment
		}
		last := generation.Latest(end.Generation, node.state().Generation)
		next.Number, next.VouchedMs = max(next.Number, last.Number+1), max(next.VouchedMs, last.VouchedMs+1)
	}
	if !named.IsZero() {
		next = named
	}
	for i, node := range nodes {
		err := errors.Join(node.checkFits("data", ends[i], next), node.checkFits("watermark", node.state(), next))
		if err != nil {
			return next, err
		}
		if ends[i].Commitment == ends[latest].Commitment || ends[i].Height == 0 {
			continue
		}
		if differs, err := contradicts(nodes[latest].Config, ends[i]); err != nil {
			return next, err
		} else if differs {
			return next, fmt.Errorf("%s and %s have two histories, which differ at block %d", nodes[latest].Name,
				node.Name, ends[i].Height)
		}
	}
	return next, nil
}

// AfterRestore returns the generation for nodes that are given a source's data. Unless one is named, its base is the
// source's last block, and machines that know of the same recoveries come to the same one.
func AfterRestore(nodes []Stopped, source Place, named generation.Generation) (next generation.Generation, err error) {
	if next = named; next.IsZero() {
		if next, err = restoredFrom(nodes, source); err != nil {
			return next, err
		}
	}
	if !source.Fits(next) {
		return next, fmt.Errorf("block %d of this data is no part of generation %s", source.Height, next)
	}
	for _, node := range nodes {
		err = errors.Join(err, node.checkFits("watermark", node.state(), next))
	}
	return next, err
}

func restoredFrom(nodes []Stopped, source Place) (generation.Generation, error) {
	// Data that was itself just restored passes its generation on.
	next := source.Generation
	if !source.IsBaseOf(next) {
		next.Number, next.Height, next.Commitment, next.Lossy = next.Number+1, source.Height, source.Commitment, false
	}
	for _, node := range nodes {
		last := node.state().Generation
		hasBlocks := node.Mark.Height > last.Height
		if hasBlocks && generation.Compare(last, source.Generation) > 0 {
			return next, fmt.Errorf("%s has gone on in generation %s, which left this data's history", node.Name, last)
		}
		next.VouchedMs = max(next.VouchedMs, last.VouchedMs)
		if !source.IsBaseOf(last) {
			continue
		}
		// Its votes may be for a block that this data lacks.
		signed, err := bft.OpenLastSigned(node.Config.Disk, node.Config.stateDir())
		if err != nil {
			return next, err
		}
		if signed.Number() > 0 {
			last.Number++
		}
		next.Number = max(next.Number, last.Number)
		if err := signed.Close(); err != nil {
			return next, err
		}
	}
	return next, nil
}
