package proof

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrNoVerdict means that a block has no verdict on the call that can be proven.
var ErrNoVerdict = errors.New("the block did not decide that call, or is from before rules version 2")

// ProvenVerdict is a verdict that the destination's validators finalized.
type ProvenVerdict struct {
	event.Verdict
	Block
}

// ExportVerdict proves the last verdict that the ledger's block at a height made on a call. One block may both
// defer a call and end it.
func ExportVerdict(ctx context.Context, destination Ledger, call event.Place, height uint64) (*Proof, error) {
	block, verdicts, err := proveClaim(ctx, destination, height, route.VerdictsTopic.Matches,
		ledgerv1.Section_SECTION_VERDICTS)
	if errors.Is(err, errNoStatement) {
		return nil, ErrNoVerdict
	} else if err != nil {
		return nil, err
	}
	position, last := 0, -1
	for verdict, err := range event.Verdicts(block.GetVerdicts()) {
		if err != nil {
			return nil, err
		}
		if verdict.Place == call {
			last = position
		}
		position++
	}
	if last < 0 {
		return nil, ErrNoVerdict
	}
	proof := &Proof{Format: VerdictFormat, Ledger: destination.Name(), Verdicts: verdicts}
	proof.setRecord(block.GetVerdicts(), last, seedOf(block).AppendVerdictSalt)
	proof.Rotations, err = proveRotations(ctx, destination, height)
	return proof, err
}

// VerifyVerdict returns the verdict only if the proof leads to it from the trusted root.
func VerifyVerdict(verifiers *route.Verifiers, trusted Trust, untrusted *Proof) (*ProvenVerdict, error) {
	if untrusted.Format != VerdictFormat || len(untrusted.Salt) != route.SaltBytes {
		return nil, fmt.Errorf("the format is %.40q with %d bytes of salt, not %s with %d",
			untrusted.Format, len(untrusted.Salt), VerdictFormat, route.SaltBytes)
	}
	block, err := untrusted.checkRecord(verifiers, trusted, route.VerdictsTopic, untrusted.Verdicts)
	if err != nil {
		return nil, err
	}
	record := codec.NewReader(untrusted.Record)
	verdict := event.ReadVerdict(&record)
	if err := cmp.Or(record.Done(), checkNames(verdict.Place)); err != nil {
		return nil, err
	}
	return &ProvenVerdict{verdict, block}, nil
}
