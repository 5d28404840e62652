package archive

import (
	"context"
	"errors"
	"fmt"
)

// Bring copies from former Locations those of a manifest's parts that the archive lacks or has damaged. If none has
// some of them it copies the rest, and returns a loss that names them.
func (a *Archive) Bring(ctx context.Context, m Manifest, formers []string) (losses error) {
	for first, p := range m.placed {
		name := a.partName(first, p)
		err := a.confirm(ctx, name, p, m.mostBytes(p))
		for _, former := range formers {
			if IsLoss(err) {
				err = a.bring(ctx, m, first, p, former)
			}
		}
		if IsLoss(err) {
			losses = errors.Join(losses, objectError(name, err))
		} else if err != nil {
			return objectError(name, err)
		}
	}
	return losses
}

func (a *Archive) bring(ctx context.Context, m Manifest, first uint64, p part, former string) error {
	from, err := openBucket(former)
	if err != nil {
		return err
	}
	object, err := a.getPart(ctx, from, m, first, p)
	if err != nil {
		return fmt.Errorf("in %s: %w", former, err)
	}
	return a.bucket.put(ctx, a.partName(first, p), object)
}
