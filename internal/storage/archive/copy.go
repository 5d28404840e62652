package archive

import (
	"context"
	"errors"
)

// Former is a place where the archive was before it moved.
type Former struct{ bucket bucket }

// OpenFormer takes an earlier Location, and does no I/O.
func OpenFormer(location string) (Former, error) {
	b, err := openBucket(location)
	return Former{b}, err
}

// Bring copies those of a manifest's parts that the archive lacks, and the former place has.
func (a *Archive) Bring(ctx context.Context, m Manifest, from Former) error {
	for first, p := range m.placed {
		if err := a.bring(ctx, m, first, p, from); err != nil {
			return objectError(a.partName(first, p), err)
		}
	}
	return nil
}

func (a *Archive) bring(ctx context.Context, m Manifest, first uint64, p part, from Former) error {
	name := a.partName(first, p)
	present, _, err := a.bucket.open(ctx, name)
	if err == nil {
		return present.Close()
	} else if !errors.Is(err, ErrMissing) {
		return err
	}
	object, err := a.getPart(ctx, from.bucket, m, first, p)
	if IsLoss(err) {
		return nil
	} else if err != nil {
		return err
	}
	return a.bucket.put(ctx, name, object)
}
