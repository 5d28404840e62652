package host

import (
	"context"
	"errors"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// Retire deletes a node's validator keys that a former set had and the present one lacks. rotated is the height of the
// last rotation.
type Retire func(rotated uint64, present route.TrustRoot, former func() ([]route.TrustRoot, error)) error

// ErrRetiredKeyLeft marks the failure of a Retire that has found such a key, and cannot delete it.
var ErrRetiredKeyLeft = errors.New("it still has a retired validator key")

// retireForEver calls Config.Retire once the set that a rotation has seated has made a block. A quorum of it has then
// stored the rotation's attestation, so no former key need ever sign again. A node that is catching up deletes nothing,
// since a later block may seat the same key again.
func (h *Host) retireForEver(ctx context.Context) {
	var failure error
	for done := uint64(0); ; {
		// No event tells that an operator has deleted a key, or that a rotation's block has been fetched.
		var again <-chan time.Time
		if failure != nil {
			done, again = 0, time.After(wake.NextBeat())
		}
		select {
		case <-again:
		case <-ctx.Done():
			return
		case <-h.mayRetire:
		}
		latest := h.chain.latest.Load()
		if h.config.Retire == nil || latest == nil || h.streams.paused.Load() {
			continue
		}
		current := latest.roles.registry
		rotated := slices.Max(append([]uint64{0}, current.Rotations...))
		if rotated <= done || rotated >= latest.block.GetHeight() {
			continue
		}
		done = rotated
		former := func() ([]route.TrustRoot, error) { return h.seatedAt(current.Rotations[:len(current.Rotations)-1]) }
		err := h.config.Retire(rotated, current.Root, former)
		var left *ledgerv1.TroubleReport
		if errors.Is(err, ErrRetiredKeyLeft) {
			left = &ledgerv1.TroubleReport{Kind: ledgerv1.Trouble_TROUBLE_RETIRED_KEY, Detail: err.Error()}
		}
		if reported := h.retiredLeft.Swap(left); left != nil && reported == nil {
			h.config.Logger.Error("cannot delete retired validator keys, which can still forge old blocks: delete "+
				"them by hand", "error", err)
		} else if err != nil && failure == nil {
			h.config.Logger.Warn("cannot yet tell that every retired validator key is deleted", "error", err)
		}
		failure = err
	}
}

// noteSuccessors wakes retireForEver at the first block after a rotation, and at the first that the node shows.
func (h *Host) noteSuccessors(p *Publication, first bool) {
	if first || slices.Contains(p.roles.registry.Rotations, p.block.GetHeight()-1) {
		wake.Raise(h.mayRetire)
	}
}

// seatedAt returns the sets that some blocks have seated. With an error it still returns those that it could read.
func (h *Host) seatedAt(heights []uint64) (roots []route.TrustRoot, failures error) {
	for _, height := range heights {
		block, err := h.Kept(height)
		failures = errors.Join(failures, err)
		for _, statement := range block.GetStatements() {
			if claim, err := route.DecodeClaim(route.RotationTopic, statement); err == nil {
				root, err := route.DecodeTrustRoot(claim.Value)
				roots, failures = append(roots, root), errors.Join(failures, err)
			}
		}
	}
	return roots, failures
}
