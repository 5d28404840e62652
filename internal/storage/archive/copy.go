package archive

import (
	"context"
	"errors"
)

// Bring copies those of a manifest's parts that the archive lacks, and a former Location has.
func (a *Archive) Bring(ctx context.Context, m Manifest, former string) error {
	from, err := openBucket(former)
	if err != nil {
		return err
	}
	for first, p := range m.placed {
		if err := a.bring(ctx, m, first, p, from); err != nil {
			return objectError(a.partName(first, p), err)
		}
	}
	return nil
}

func (a *Archive) bring(ctx context.Context, m Manifest, first uint64, p part, from bucket) error {
	name := a.partName(first, p)
	present, _, err := a.bucket.open(ctx, name)
	if err == nil {
		return present.Close()
	} else if !errors.Is(err, ErrMissing) {
		return err
	}
	object, err := a.getPart(ctx, from, m, first, p)
	if IsLoss(err) {
		return nil
	} else if err != nil {
		return err
	}
	return a.bucket.put(ctx, name, object)
}
