package offsite

import (
	"cmp"
	"errors"
	"fmt"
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
	for _, earlier := range r.lineage[1:] {
		last, err := r.lastFinding(earlier, earlier.generation.Height)
		if err != nil {
			return err
		} else if last.TimeMs > beganMs {
			return fmt.Errorf("%w: generation %s made its block %d after generation %s had begun", ErrWhichGeneration,
				earlier.generation, last.Height, latest)
		}
	}
	return nil
}

// begunAfter returns the latest generation after a known one that an honest validator has been in, with its last proved
// block. If there is none, it returns the known one.
func (r *Reader) begunAfter(known generation.Generation) (generation.Generation, finding, error) {
	for _, f := range r.folders {
		if f.generation == known || generation.Compare(f.generation, known) < 0 {
			continue
		}
		last, err := r.lastProved(f)
		if err == nil && last.unknown != nil {
			err = fmt.Errorf("%w, of %s: the latest may be %s, but %w", ErrWhichGeneration, r.names(), f.generation,
				last.unknown)
		}
		if err != nil || last.isProof() {
			return f.generation, last, err
		}
	}
	return known, finding{}, nil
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

// lastProved returns the last block that is proved to be a generation's own, or else one that may be.
func (r *Reader) lastProved(f folder) (last finding, failure error) {
	for found := range r.findings(f, f.generation.Height, true, &failure) {
		if found.isProof() {
			return found, nil
		} else if last.unknown == nil {
			last = found
		}
	}
	return last, failure
}

// beginning returns the time of the first of a generation's own blocks that its folder still shows.
func (r *Reader) beginning(f folder) (timeMs int64, failure error) {
	heights := slices.Sorted(r.heights(f, f.generation.Height, &failure))
	for i := 0; i < len(heights) && timeMs == 0 && failure == nil; i++ {
		var first finding
		first, failure = r.judge(f, heights[i], true)
		timeMs = first.TimeMs
	}
	return timeMs, failure
}
