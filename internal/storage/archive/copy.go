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
		if IsLoss(err) {
			var object []byte
			if object, err = a.getFormer(ctx, m, first, p, formers); err == nil {
				err = a.bucket.put(ctx, name, object)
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

// getFormer returns a part from the first of the former Locations that has it. It is lost only if all of them say so.
func (a *Archive) getFormer(ctx context.Context, m Manifest, first uint64, p part, formers []string) ([]byte, error) {
	failure := ErrMissing
	for _, former := range formers {
		from, err := a.formerBucket(former)
		var object []byte
		if err == nil {
			object, err = a.getPart(ctx, from, m, first, p)
		}
		if err == nil {
			return object, nil
		}
		if IsLoss(failure) {
			failure = fmt.Errorf("in %s: %w", former, err)
		}
	}
	return nil, failure
}

func (a *Archive) formerBucket(location string) (bucket, error) {
	if known, found := a.formers.Load(location); found {
		return known.(bucket), nil
	}
	opened, err := openBucket(location)
	if err == nil {
		a.formers.Store(location, opened)
	}
	return opened, err
}
