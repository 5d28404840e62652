package process

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/route"
)

// Reseating is an order that a restore may carry out.
type Reseating = generation.Reseating

func seatedBy(p *process, order *Reseating) route.TrustRoot {
	return p.Network.TrustRoot(p.Ledger, order.Validators)
}

// prepareReseating refuses a machine whose nodes would not trust the new validators.
func prepareReseating(p *process, source Source) error {
	if source.Order == nil {
		return nil
	}
	if roots := p.Ledger.Roots(); !roots[len(roots)-1].Equal(seatedBy(p, source.Order)) {
		return hint.Next(fmt.Errorf("the order's validators are not the latest in %s", p.Layout.File),
			"give this machine the network file that `ferry admin reseat` has changed")
	}
	return nil
}

// checkUnusedOrder refuses an order whose validators have held office in another generation. A peer that trusts them
// could not tell the two histories apart, and a relay may still hold calls of the one that was given up.
func (q inquiry) checkUnusedOrder(ctx context.Context, found finding, entering Generation) error {
	if q.order == nil {
		return nil
	}
	refuse := func(source string, in Generation) error {
		return hint.Next(fmt.Errorf("%s shows that this order was carried out in generation %s: %w", source, in,
			ErrFormerSet), "to join that generation, name it with --generation; to begin another, make a key with "+
			"`ferry member key`, and a new order with `ferry admin reseat`")
	}
	for _, a := range found.answers {
		for _, u := range unseatingsIn(a.untrusted) {
			if u.Generation != entering && len(q.asker.signersOf(seatedBy(q.asker, q.order), []unseating{u})) > 0 {
				return refuse(a.Name, u.Generation)
			}
		}
	}
	if q.asker.isRehearsal() || q.asker.isAbsent(archiveName(q.asker.Ledger)) {
		return nil
	}
	// The members that were told may all be absent.
	return readArchive(ctx, q.asker, func(reader *offsite.Reader) error {
		used, err := reader.InOffice(seatedBy(q.asker, q.order))
		for _, in := range used {
			if in != entering {
				return refuse("the archive", in)
			}
		}
		return err
	})
}

// reseat carries out an order on a data directory, and returns where that then ends.
func reseat(p *process, dir string, order *Reseating, named Generation) (comet.Place, error) {
	cfg := storedConfig(p)
	cfg.DataDir = dir
	if err := comet.Reseat(cfg, order, seatedBy(p, order)); err != nil {
		return comet.Place{}, hint.Next(fmt.Errorf("the order cannot be carried out: %w", err),
			"have the ledger's admins make and sign one with `ferry admin reseat`")
	}
	end, err := comet.EndOf(cfg)
	if err == nil && !named.IsZero() && !end.IsBaseOf(named) {
		err = hint.Next(errors.New("this data ends at another block than that on which the generation was begun"),
			"restore from that machine's data, without --order; or if this data is the later, from this everywhere")
	}
	return end.Place, err
}
