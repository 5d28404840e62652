package offsite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// unprotectedAfter is how long attempts may leave the archive without a whole checkpoint before that is a trouble.
const unprotectedAfter = time.Minute

var errUnvouched = errors.New("too few validators have signed one: give them all the same `archive`")

// An attempt at a checkpoint has the state after a block.
type attempt struct {
	Seat
	record *ledgerv1.Block
	state  *store.Export
	// readers can open the copy of the next block. A checkpoint that was named for later ones would pass for whole,
	// though a new node could not go on from it.
	readers string
}

// attempt writes a checkpoint, unless the archive proves to need none, and the records that the last one needs.
func (k *Keeper) attempt(ctx context.Context, a attempt) {
	began, height := time.Now(), a.record.GetHeight()
	k.arrears.beginAt(height)
	seen, due, err := k.survey(ctx, a)
	if turn := k.schedule.turn(a.Seat); due && turn > 0 && !k.Archive().IsSpread() {
		wake.Sleep(ctx, turn)
		seen, due, err = k.survey(ctx, a)
	}
	var took time.Duration
	var unrecorded error
	if due {
		if seen.height == 0 {
			k.oweRecent(height)
		}
		// The state is worth having even while some records are lacking.
		unrecorded = k.putRecords(ctx, a.Seat, seen.checked)
		if err = k.putCheckpoint(ctx, a); err == nil {
			took = time.Since(began)
			seen, _, err = k.survey(ctx, a)
		}
	} else if err == nil {
		unrecorded = k.putRecords(ctx, a.Seat, min(seen.checked, seen.height))
	}
	if unrecorded != nil {
		k.schedule.distrustUpTo(height)
	}
	a.state.Release()
	if took > 0 && seen.height == height {
		k.config.Logger.Info("the archive has a checkpoint", "height", height, "bytes", seen.size, "took", took)
	}
	// A validator that has a store of its own prunes that, whoever has completed the checkpoint.
	if took > 0 && seen.height == height || k.Archive().IsSpread() && seen.earlier > k.pruned {
		err := k.prune(ctx, seen.earlier)
		if err == nil {
			k.pruned = seen.earlier
		}
		if k.undeleted = ""; archive.IsDenial(err) {
			k.undeleted = fmt.Sprint("the archive grows without end, since this node may not delete there: ", err)
		}
		if err != nil && ctx.Err() == nil {
			k.warn("cannot delete what later checkpoints have replaced", err)
		}
	}
	if err == nil {
		k.findRival(ctx, a.Root)
	}
	k.schedule.end(took)
	if ctx.Err() == nil {
		k.judge(seen, cmp.Or(err, unrecorded))
		k.config.Misuse(cmp.Or(k.rival, k.undeleted))
	}
}

func (k *Keeper) judge(seen standing, err error) {
	if err != nil {
		k.warn("cannot write a checkpoint to the archive", err)
	} else if !seen.whole {
		err = errUnvouched
	}
	switch {
	case err == nil:
		k.failingSince = time.Time{}
		raise(&k.kept, seen.checked)
		k.tell(&k.unprotected, "")
	case k.failingSince.IsZero():
		k.failingSince = time.Now()
	case time.Since(k.failingSince) > unprotectedAfter:
		k.tell(&k.unprotected, fmt.Sprint("the archive lacks a checkpoint from which the ledger could go on: ", err))
	}
}

// survey tells the schedule what the archive has.
func (k *Keeper) survey(ctx context.Context, a attempt) (seen standing, due bool, err error) {
	stored := a.record.GetHeight()
	seen, err = k.look(ctx, a.Root, stored-min(stored, unwritten))
	return seen, err == nil && k.schedule.learn(seen, stored) && seen.readers == a.readers, err
}

// look finds the last two checkpoints that the present validators have signed for the present nodes.
func (k *Keeper) look(ctx context.Context, root route.TrustRoot, upTo uint64) (standing, error) {
	asked := standing{root: root, readers: k.Readers(), at: time.Now(), checked: upTo}
	owners, err := k.everywhere().readOwners(ctx, root)
	if err != nil {
		return asked, err
	}
	k.owners = owners
	k.surveyed.forgetBefore(asked.at.Add(-surveyEvery / 2))
	seen, err := Hedged(ctx, *k.Site, func(ctx context.Context, all Site) (standing, error) {
		return k.lookIn(ctx, folder{&all, k.generation}, asked)
	})
	if err != nil {
		return asked, err
	}
	// An archive that was put back from a copy lacks the spans since then too, and no checkpoint mends those.
	last := k.schedule.last()
	isAlike := last.whole && last.root.Equal(root) && last.readers == seen.readers
	if isAlike && (seen.height < last.height || !seen.whole) && k.config.Recheck != nil {
		k.config.Recheck(seen.height)
	}
	k.config.Metrics.latest.Set(float64(seen.height))
	return seen, nil
}

func (k *Keeper) lookIn(ctx context.Context, all folder, seen standing) (standing, error) {
	root, areEnough := seen.root, vouched
	if k.Archive().IsSpread() {
		areEnough = isQuorum
	}
	manifests, heights, err := all.manifests(ctx)
	for _, height := range heights {
		readable := slices.DeleteFunc(manifests[height], func(o archive.Object) bool {
			return !strings.Contains(o.Name, "."+seen.readers+".")
		})
		read := func(o archive.Object) (manifest, error) { return k.surveyed.get(ctx, all, o, height) }
		c, _, err := signedCheckpoint(height, readable, read, k.config.Verifiers, []route.TrustRoot{root}, areEnough)
		if archive.IsLoss(err) {
			continue
		} else if err != nil {
			return seen, err
		} else if seen.height > 0 {
			seen.earlier = height
			break
		}
		seen.height, seen.size = height, c.size
		if seen.whole, err = k.margin(all, root).holds(ctx, c, readable, seen.checked); err != nil {
			return seen, err
		}
	}
	return seen, err
}

// findRival looks for a later generation, as a rehearsal by 0.7.0 may leave. Every reader would then refuse.
func (k *Keeper) findRival(ctx context.Context, root route.TrustRoot) {
	latest, err := Hedged(ctx, *k.Site, func(ctx context.Context, all Site) (latest generation.Generation, _ error) {
		r, err := Read(ctx, all, k.config.Verifiers, []route.TrustRoot{root})
		if err == nil {
			latest, _, err = r.begunAfter(k.generation)
		}
		return latest, err
	})
	if err != nil && !errors.Is(err, ErrWhichGeneration) {
		return // The survey meets the same failure.
	}
	if k.rival = ""; latest != k.generation {
		k.rival = fmt.Sprintf("the archive has a later generation than this node's, as a rehearsal leaves: if the "+
			"ledger has not been recovered, stop whatever has written %s.recovery/g%s, and delete that folder",
			k.Ledger, latest)
	}
}
