package registry

import (
	"cmp"
	"fmt"
	"time"
)

// These bound a Pace that an admin sets.
const (
	MostBlockMS    = 60_000
	MostBlockSteps = 10_000_000
	MostBlockBytes = 96 << 20
)

// Pace is a ledger's budget of blocks, and the capacity of each.
type Pace struct {
	BlockMS    int `json:"block_ms,omitempty"`
	BlockSteps int `json:"block_steps,omitempty"`
	BlockBytes int `json:"block_bytes,omitempty"`
}

// Interval is BlockMS.
func (p Pace) Interval() time.Duration { return time.Duration(p.BlockMS) * time.Millisecond }

// Or fills in each field that is zero from another pace.
func (p Pace) Or(other Pace) Pace {
	return Pace{
		cmp.Or(p.BlockMS, other.BlockMS), cmp.Or(p.BlockSteps, other.BlockSteps),
		cmp.Or(p.BlockBytes, other.BlockBytes),
	}
}

func (p Pace) String() string {
	return fmt.Sprintf("block_ms %d, block_steps %d, block_mib %d", p.BlockMS, p.BlockSteps, p.BlockBytes>>20)
}

// PacePlan changes the fields that it names, from the block at Height on.
type PacePlan struct {
	// Height is the next block if zero.
	Height uint64 `json:"height,omitempty"`
	Pace
}

// PaceAt gives the pace of the block at a height, which follows this registry's. It is zero while the ledger has the
// pace with which it was founded.
func (r *Registry) PaceAt(height uint64) Pace {
	if r.PacePlan != nil && height >= r.PacePlan.Height {
		return r.PacePlan.Pace
	}
	return r.Pace
}

// Pacing returns the registry after an admin has made a plan, in a block with this height and pace. The plan takes the
// place of any earlier one, so one that changes nothing calls that off.
//
// Capacity never falls, since batches and deliveries that are already signed must still fit.
func (r *Registry) Pacing(plan PacePlan, height uint64, now Pace) (*Registry, error) {
	next := *r
	plan = PacePlan{cmp.Or(plan.Height, height+1), plan.Or(now)}
	switch next.PacePlan = &plan; {
	case plan.Pace == now:
		next.PacePlan = nil
	case plan.Height <= height:
		return nil, fmt.Errorf("block %d is past: this is block %d", plan.Height, height)
	case plan.BlockMS < 1 || plan.BlockMS > max(MostBlockMS, now.BlockMS):
		return nil, fmt.Errorf("block_ms must be from 1 to %d", MostBlockMS)
	case plan.BlockSteps < now.BlockSteps || plan.BlockBytes < now.BlockBytes:
		return nil, fmt.Errorf("a block's capacity only rises, and the ledger has %v", now)
	case plan.BlockSteps > MostBlockSteps || plan.BlockBytes > MostBlockBytes:
		return nil, fmt.Errorf("a block holds at most %d steps and %d MiB", MostBlockSteps, MostBlockBytes>>20)
	}
	return &next, nil
}
