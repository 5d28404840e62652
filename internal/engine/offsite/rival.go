package offsite

import (
	"context"
	"errors"
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// checkUnrivalled comes before the first copy that a node writes in order to sign. Its start may have gone on without
// the archive, from old data, and that copy would take the place of the true one.
func (k *Keeper) checkUnrivalled(ctx context.Context, seat Seat, record *ledgerv1.Block) error {
	if k.config.Rival == nil || k.unrivalled.Load() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, err := Read(ctx, *k.Site, k.config.Verifiers, []route.TrustRoot{seat.Root})
	var found finding
	if err == nil {
		found, err = r.judge(k.folder, record.GetHeight(), false)
	}
	switch {
	case err != nil && !errors.Is(err, ErrEmpty):
		return err
	case found.isProof() && found.Height == record.GetHeight() && found.Commitment != event.CommitmentOf(record):
		k.config.Rival(found.Height)
		return fmt.Errorf("it has another block %d", found.Height)
	}
	k.unrivalled.Store(true)
	return nil
}
