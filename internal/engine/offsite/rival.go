package offsite

import (
	"context"
	"errors"
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// checkUnrivalled comes before a copy that a node writes in order to sign. Its start may have gone on without the
// archive, from old data, and that copy would take the place of the true one. So it compares each block with the
// archive's, up to the last that the archive had at the first look.
func (k *Keeper) checkUnrivalled(ctx context.Context, seat Seat, record *ledgerv1.Block) error {
	height, last := record.GetHeight(), k.lastAtStart.Load()
	if k.config.Rival == nil || last != nil && height > *last {
		return nil
	}
	site := *k.Site
	site.Gapless = k.config.OffSite
	type sight struct {
		last   *uint64
		proved route.Attested
	}
	seen, err := Hedged(ctx, site, func(ctx context.Context, site Site) (seen sight, _ error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r, err := Read(ctx, site, k.config.Verifiers, []route.TrustRoot{seat.Root})
		if errors.Is(err, ErrEmpty) {
			return sight{last: new(uint64)}, nil
		} else if err != nil {
			return seen, err
		}
		w := r.walk(k.folder)
		if last == nil {
			end, err := w.end(height - 1)
			if err != nil {
				return seen, err
			}
			seen.last = &end.last.Height
		}
		seen.proved, err = w.proofAt(height)
		return seen, err
	})
	if seen.last != nil {
		k.lastAtStart.Store(seen.last)
	}
	// A block of the same time is the same decision, of which validators with other contracts have another result.
	if seen.proved.Height == height && seen.proved.TimeMs != record.GetTimeUnixMs() {
		k.config.Rival(height)
		return fmt.Errorf("it has another block %d", height)
	}
	return err
}
