package offsite

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater.example/ferry/internal/engine/generation"
)

// ErrWhichGeneration means that only the operator can say which of a site's generations is the ledger's.
var ErrWhichGeneration = errors.New("it is not clear which generation is the true one")

// Follow has the Reader take the operator's word for the ledger's last generation. It comes before Rebuild.
func (r *Reader) Follow(g generation.Generation) error {
	at := slices.IndexFunc(r.folders, func(f folder) bool { return f.generation == g })
	if at < 0 {
		return fmt.Errorf("it has no generation %s", g)
	}
	r.lineage = r.folders[at:]
	return nil
}

// FollowInOffice returns the ledger's last generation, and comes before Rebuild. That then takes no checkpoint of
// validators from before the Reader's, since no operator has vouched for what their keys have signed.
func (r *Reader) FollowInOffice() (generation.Generation, error) {
	r.onlyInOffice = true
	if err := r.chooseLineage(); err != nil {
		return generation.Generation{}, err
	}
	return r.lineage[0].generation, nil
}

// chooseLineage follows the latest generation that has begun, unless an earlier one has outlived its beginning.
func (r *Reader) chooseLineage() error {
	if r.lineage != nil {
		return nil
	}
	latest, _, err := r.begunAfter(generation.Generation{})
	if err := cmp.Or(err, r.Follow(latest)); err != nil || latest.IsZero() {
		return err
	}
	beganMs, err := r.beginning(r.lineage[0])
	if err != nil {
		return err
	}
	for at, earlier := range r.lineage[1:] {
		end, err := r.walk(earlier).end(earlier.generation.Height)
		if err != nil {
			return err
		}
		// Stopped validators each copy one more block before they find their stop, and never sign it.
		if end.last.TimeMs > beganMs && r.isStoppedFor(earlier, r.lineage[:at+1]) {
			end.last = end.attested
		}
		if end.last.TimeMs > beganMs {
			return fmt.Errorf("%w: generation %s made its block %d after generation %s had begun", ErrWhichGeneration,
				earlier.generation, end.last.Height, latest)
		} else if end.strangeMs > beganMs {
			return fmt.Errorf("%w: generation %s may have gone on after generation %s had begun, since %w",
				ErrWhichGeneration, earlier.generation, latest, end.doubt)
		}
	}
	return nil
}

// isStoppedFor reports whether a generation was stopped by a recovery that then kept or disowned all its blocks.
func (r *Reader) isStoppedFor(f folder, later []folder) bool {
	stop, _ := r.site.StopOf(r.ctx, f.generation) // One that cannot be read excuses nothing.
	return stop != nil && slices.ContainsFunc(later, func(by folder) bool {
		return by.generation.VouchedMs > f.generation.VouchedMs || r.isWhole(by.generation)
	})
}

// begunAfter returns the latest generation after a known one that an honest validator has been in, and where that ends.
// If there is none, it returns the known one.
func (r *Reader) begunAfter(known generation.Generation) (generation.Generation, ending, error) {
	for _, f := range r.folders {
		if f.generation == known || generation.Compare(f.generation, known) < 0 {
			continue
		}
		end, err := r.ownBlocks(f).end(f.generation.Height)
		if err == nil && end.last.Height == 0 && end.doubt != nil {
			err = fmt.Errorf("%w, of %s: the latest may be %s, since %w", ErrWhichGeneration, r.names(), f.generation,
				end.doubt)
		}
		if err != nil || end.last.Height > 0 {
			return f.generation, end, err
		}
	}
	return known, ending{}, nil
}

// ownBlocks is a walk that takes no block which another generation may have made.
func (r *Reader) ownBlocks(f folder) *walk {
	w := r.walk(f)
	w.ofFolder = true
	return w
}

// names lists the latest few generations.
func (r *Reader) names() string {
	const most = 5
	var names []string
	for _, f := range r.folders[:min(most, len(r.folders))] {
		names = append(names, f.generation.String())
	}
	return strings.Join(names, " and ")
}

// beginning returns the time of the first of a generation's own blocks that its folder still shows. That may be by
// validators who have since left.
func (r *Reader) beginning(f folder) (timeMs int64, failure error) {
	w := r.ownBlocks(f)
	for _, height := range slices.Sorted(maps.Keys(maps.Collect(w.heights(f.generation.Height, &failure)))) {
		found, err := w.glance(height, true, false)
		if timeMs = cmp.Or(found.proved.TimeMs, found.strangeMs); timeMs != 0 || err != nil {
			return timeMs, err
		}
	}
	return timeMs, failure
}
