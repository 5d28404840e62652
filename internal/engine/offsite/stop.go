package offsite

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const stopDomain = "ferry/off-site/stop/v1"

// ErrStopped is what every Stop is.
var ErrStopped = errors.New("a recovery has stopped these validators")

// A Stop ends a generation for good. Its signature says who did that, and binds it to the one generation. Any key will
// do, since whoever can write a stop could as well delete the gates.
type Stop struct {
	Reason string             `json:"reason"`
	TimeMs int64              `json:"time_unix_ms"`
	By     identity.PublicKey `json:"by"`
	// Location is the archive's to which it was written.
	Location  string `json:"location"`
	Signature []byte `json:"signature"`
}

func (s *Stop) Error() string {
	return fmt.Sprintf("%v: key %s wrote %.200q to %.200q at %s", ErrStopped, s.By, s.Reason, s.Location,
		time.UnixMilli(s.TimeMs).UTC().Format(time.RFC3339))
}

func (s *Stop) Unwrap() error { return ErrStopped }

func (s *Stop) digest() route.Hash {
	said := codec.AppendBytes(codec.AppendUints(nil, uint64(s.TimeMs)), s.Reason)
	return sha256.Sum256(codec.AppendBytes(said, s.Location))
}

func (f folder) isSignedStop(s *Stop) bool {
	return f.isSigned(voucher{s.By, s.Signature}, stopDomain, s.digest())
}

// Stopped describes the gates that a stop reaches.
type Stopped struct {
	// Seats counts them. With none, the generation is not known to have been fenced here.
	Seats int
	// Elsewhere has the other Locations at which validators opened them, or to which they have moved. This archive may
	// then be a replica, or a former one.
	Elsewhere []string
	// here has the tags of the other gates. Of those, started show a finished start, shut have a stop, and arrived are
	// not Arriving.
	here, started, shut, arrived []string
	// floors has each of those gates' Floor.
	floors []uint64
	// signed has the Signed of every gate, by its tag.
	signed map[string]uint64
}

func (s *Stopped) count(tag string, g gate, here string) {
	if s.Seats++; s.signed == nil {
		s.signed = map[string]uint64{}
	}
	s.signed[tag] = max(s.signed[tag], g.Signed)
	if at := cmp.Or(g.MovedTo, g.Location); at == here {
		if s.here = append(s.here, tag); g.hasStarted(here) {
			s.started = append(s.started, tag)
		}
		if !g.Arriving {
			s.arrived = append(s.arrived, tag)
		}
		if s.floors = append(s.floors, g.Floor); g.Stop != nil {
			s.shut = append(s.shut, tag)
		}
	} else if !slices.Contains(s.Elsewhere, at) {
		s.Elsewhere = append(s.Elsewhere, at)
	}
}

// Covers reports whether so many of a set's validators sign through this archive that no quorum is left without it,
// even if some of those are faulty.
func (s Stopped) Covers(root route.TrustRoot) bool { return areQuorum(s.arrived, root) }

// Holds is Covers for the gates that were read with a stop in them.
func (s Stopped) Holds(root route.TrustRoot) bool { return areQuorum(s.shut, root) }

// prunedAt returns the tags of the gates which say that a block's copies may have been deleted.
func (s Stopped) prunedAt(height uint64) (tags []string) {
	for i, floor := range s.floors {
		if floor > height {
			tags = append(tags, s.here[i])
		}
	}
	return tags
}

// signedAfter returns a block after a height that a set may have attested before it moved here, or zero. A quorum
// that had signed none has a sound seat in common with the signers of any.
func (s Stopped) signedAfter(height uint64, root route.TrustRoot) (later uint64) {
	var level []string
	for tag, signed := range s.signed {
		if signed <= height {
			level = append(level, tag)
		} else if countSeats([]string{tag}, root) > 0 {
			later = max(later, signed)
		}
	}
	if areQuorum(level, root) {
		return 0
	}
	return later
}

func areQuorum(tags []string, root route.TrustRoot) bool {
	return countSeats(tags, root) >= quorum.Threshold(len(quorum.Validators(root.Data)))
}

func countSeats(tags []string, root route.TrustRoot) (count int) {
	for _, key := range quorum.Validators(root.Data) {
		if slices.Contains(tags, publicTag(key)) {
			count++
		}
	}
	return count
}

// location survives JSON unchanged.
func (s *Site) location() string { return strings.ToValidUTF8(s.Archive().Location, "?") }

// Stop returns nil once a Reader that is made afterwards sees every block that a generation's fenced validators ever
// attest through this archive. That includes validators who are yet to be seated. It may be repeated, and never undone.
// Its result is read back from the gates, and the caller must see that it Holds.
func (s Site) Stop(
	ctx context.Context, g generation.Generation, key ed25519.PrivateKey, reason string,
) (Stopped, error) {
	for _, store := range (folder{&s, g}).stores() {
		if err := store.stop(ctx, key, reason); err != nil {
			return Stopped{}, err
		}
	}
	return s.Gates(ctx, g)
}

func (f folder) newStop(key ed25519.PrivateKey, reason string) *Stop {
	stop := &Stop{
		Reason: strings.ToValidUTF8(reason, "?"), TimeMs: time.Now().UnixMilli(), By: identity.Public(key),
		Location: f.location(),
	}
	stop.Signature = ed25519.Sign(key, f.signedBytes(stopDomain, stop.digest()))
	return stop
}

func (f folder) stop(ctx context.Context, key ed25519.PrivateKey, reason string) error {
	stop := f.newStop(key, reason)
	shut := func(g *gate, _ error) error {
		g.Location, g.Stop = cmp.Or(g.Location, stop.Location), cmp.Or(g.Stop, stop)
		return nil
	}
	// A validator whose gate the listing lacks has yet to read this.
	if err := f.changeGate(ctx, f.stopName(), shut); err != nil {
		return err
	}
	return f.changeGates(ctx, shut)
}

// Gates returns what Stop would, and writes nothing.
func (s Site) Gates(ctx context.Context, g generation.Generation) (found Stopped, _ error) {
	f := folder{&s, g}
	listed, failure := f.List(ctx, f.gatesPrefix(), false)
	for _, o := range listed {
		store := folder{s.in(s.StoreOf(o)), g}
		if read, _, err := store.getGate(ctx, o.Name); isSilence(err) {
			return found, err
		} else if err == nil && (!read.isLeft(store.location()) || !s.Archive().Includes(read.MovedTo)) {
			found.count(strings.TrimPrefix(o.Name, f.gatesPrefix()), read, store.location())
		}
	}
	return found, failure
}

// StopOf returns nil unless a generation has been stopped, in any store that the site reads.
func (s Site) StopOf(ctx context.Context, g generation.Generation) (*Stop, error) {
	f := folder{&s, g}
	return f.findStop(ctx, f.stopName())
}

// Gated lists the generations that have a gate, a stop or an announcement, oldest first.
func (s Site) Gated(ctx context.Context) (gated []generation.Generation, _ error) {
	listed, err := s.List(ctx, s.fencesPrefix(), false)
	for _, o := range listed {
		if g, err := generation.Parse(strings.TrimPrefix(o.Name, s.fencesPrefix())); err == nil {
			gated = append(gated, g)
		}
	}
	slices.SortFunc(gated, generation.Compare)
	return slices.Compact(gated), err
}
