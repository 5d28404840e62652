package offsite

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// nowhere is where a validator has moved that signs without a gate.
	nowhere = "no off-site blocks"
	// closeWithin is how long a node waits for a place that it has left, which may be lost for good.
	closeWithin = 3 * time.Second
)

// A Departure closes the gates that a node has left, for another archive or for none. So no twin signs through them,
// no start goes by them, and no recovery takes them for the ledger's. Nor does a move get past a stop that it can see.
type Departure struct {
	folder
	openings *Openings
	// to is the present Location, or nowhere.
	to  string
	due bool
}

// Depart notes which gates of its generation a node has left. The site needs no archive unless it has off-site blocks.
func Depart(site Site, in generation.Generation, offSite bool, openings *Openings) (*Departure, error) {
	d := &Departure{folder: folder{&site, in}, openings: openings, to: nowhere}
	if offSite {
		d.to = site.location()
	}
	_, err := openings.change(func(n *notes) {
		n.Open = slices.DeleteFunc(n.Open, func(o opening) bool { return !strings.HasPrefix(o.Name, d.gatesPrefix()) })
		for i := range n.Open {
			if n.Open[i].Location != d.to && !in.Rehearsal { // Its gates are in no archive.
				n.Open[i].Left, n.HasLeft, d.due = true, true, true
			}
		}
	})
	return d, err
}

// IsDue reports whether the node had left any gate when it started.
func (d *Departure) IsDue() bool { return d.due }

// Begin comes after the node's start, and before its first signature. It fails with a Stop if one of those gates has
// that, and does not fail for a place that is silent.
func (d *Departure) Begin(ctx context.Context) (finished bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, closeWithin)
	defer cancel()
	return d.closeAll(ctx)
}

// Finish tries until the gates are closed, one has a Stop, or the context ends.
func (d *Departure) Finish(ctx context.Context) error {
	for wake.Sleep(ctx, markAgainAfter) {
		if finished, err := d.closeAll(ctx); finished || err != nil {
			return err
		}
	}
	return nil
}

func (d *Departure) isLeft(o opening) bool { return o.Location != d.to }

func (d *Departure) closeAll(ctx context.Context) (finished bool, _ error) {
	noted, err := d.openings.change(func(*notes) {})
	var closing errgroup.Group
	for _, o := range noted.Open {
		if d.isLeft(o) && o.Stop == nil {
			closing.Go(func() error { return d.close(ctx, o) })
		}
	}
	if err := cmp.Or(err, closing.Wait()); err != nil {
		return false, err
	}
	noted, err = d.openings.change(func(*notes) {})
	for _, o := range noted.Open {
		if o.Stop != nil {
			return false, o.Stop
		}
	}
	return !slices.ContainsFunc(noted.Open, d.isLeft), err
}

// close notes what has come of it. It fails only if it cannot.
func (d *Departure) close(ctx context.Context, o opening) error {
	former, closed := *d.Site, make(chan error, 1)
	go func() { // Nobody waits for it, since a request to a hung file system cannot be ended.
		var err error
		if former.Recovery, err = archive.Gates(d.Ledger, o.Location); err == nil {
			err = folder{&former, d.generation}.changeGate(ctx, o.Name, func(g *gate, _ error) error {
				if g.Stop != nil {
					return g.Stop
				}
				g.Location, g.MovedTo, g.Edition = cmp.Or(g.Location, o.Location), d.to, d.openings.Edition
				return nil
			})
		}
		closed <- err
	}()
	var failure error
	select {
	case failure = <-closed:
	case <-ctx.Done():
		return nil
	}
	_, err := d.openings.change(func(n *notes) {
		if at := slices.IndexFunc(n.Open, o.isSame); at >= 0 && failure == nil {
			n.Open = slices.Delete(n.Open, at, at+1)
		} else if at >= 0 {
			n.Open[at].Stop, _ = errors.AsType[*Stop](failure)
		}
	})
	return err
}
