package offsite

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// A site's folder is named by the ledger alone, so a network for tests may share it, and it outlasts a move. Each
// validator therefore keeps a mark there. The mark's name says whose objects have that validator's tag, and its
// content says whether the validator still writes there.

const (
	markPrefix  = "o"
	markDomain  = "ferry/off-site/mark/v1"
	ownerDomain = "ferry/off-site/owner/v1"
)

type mark struct {
	timeMs uint64
	// movedTo is the archive's next Location, or empty while the validator is here.
	movedTo string
}

// marksPrefix starts the names of this ledger's marks, in every generation.
func (s *Site) marksPrefix() string { return markPrefix + s.owner() + "." }

// owner tells this ledger from any other of its name.
func (s *Site) owner() string {
	return fmt.Sprintf("%.8x", sha256.Sum256(folder{Site: s}.signedBytes(ownerDomain, route.Hash{})))
}

// putMark writes a voucher, the time and the next Location.
func (s *Site) putMark(ctx context.Context, key crypto.Signer, m mark) error {
	said := codec.AppendBytes(codec.AppendUints(nil, m.timeMs), m.movedTo)
	voucher, err := folder{Site: s}.vouch(ctx, key, markDomain, sha256.Sum256(said))
	if err != nil {
		return err
	}
	return s.Put(ctx, s.marksPrefix()+tagOf(key), append(voucher, said...))
}

func (s *Site) getMark(ctx context.Context, o archive.Object) (mark, identity.PublicKey, error) {
	content, err := s.Get(ctx, o)
	if err != nil {
		return mark{}, identity.PublicKey{}, err
	}
	r := codec.NewReader(content)
	v := readVoucher(&r)
	digest := sha256.Sum256(content[len(content)-r.Len():])
	m := mark{r.Uint(), r.Text()}
	if r.Done() != nil || !(folder{Site: s}).isSigned(v, markDomain, digest) {
		err = notOurs(o.Name)
	}
	return m, v.validator, err
}

// owners is what the names of a site's marks say. Validators of earlier releases have left none.
type owners struct {
	// ours has each tag with a mark or a known seat, and says whether one of those is this ledger's.
	ours map[string]bool
	// marks are this ledger's.
	marks []archive.Object
}

func (s *Site) readOwners(ctx context.Context, roots ...route.TrustRoot) (owners, error) {
	listed, err := s.List(ctx, markPrefix, s.Versioned)
	found, own := owners{ours: map[string]bool{}}, s.marksPrefix()
	for _, o := range listed {
		isOwn := strings.HasPrefix(o.Name, own)
		if found.ours[tagIn(o)] = found.ours[tagIn(o)] || isOwn; isOwn {
			found.marks = append(found.marks, o)
		}
	}
	for _, root := range roots {
		found.seat(root)
	}
	return found, err
}

// seat makes the tags of some validators this ledger's, whatever marks have been planted for them.
func (w owners) seat(root route.TrustRoot) {
	for _, key := range quorum.Validators(root.Data) {
		w.ours[publicTag(key)] = true
	}
}

func (w owners) isShared() bool { return slices.Contains(slices.Collect(maps.Values(w.ours)), false) }

func (w owners) isForeign(o archive.Object) bool {
	ours, marked := w.ours[tagIn(o)]
	return marked && !ours
}

// tagIn returns that of the validator for which a mark, a manifest or a copy is named.
func tagIn(o archive.Object) string {
	return strings.TrimPrefix(path.Ext(strings.TrimSuffix(o.Name, recordSuffix)), ".")
}

// isNamedFor reports whether an object has the tag of a validator of one of the roots.
func isNamedFor(o archive.Object, roots ...route.TrustRoot) bool {
	return slices.ContainsFunc(roots, func(root route.TrustRoot) bool {
		return slices.ContainsFunc(quorum.Validators(root.Data), func(key ed25519.PublicKey) bool {
			return publicTag(key) == tagIn(o)
		})
	})
}

// elsewhere returns a doubt if some validators may have attested blocks after a height through another archive, which
// they have moved to or come from.
func (r *Reader) elsewhere(in generation.Generation, root route.TrustRoot, height uint64) (doubt, failure error) {
	if doubt, err := r.moved(root); doubt != nil || err != nil {
		return doubt, err
	}
	gates, err := r.site.Gates(r.ctx, in)
	if later := gates.signedAfter(height, root); later > 0 && err == nil {
		return fmt.Errorf("its validators had signed up to block %d when they moved the archive here, and it lacks "+
			"that block: copy to it each object of the former place that it lacks", later), nil
	}
	return nil, err
}

// moved returns a doubt if the last word of an honest one of some validators is that it has left the site.
func (r *Reader) moved(root route.TrustRoot) (doubt, failure error) {
	last := map[identity.PublicKey]mark{}
	for _, o := range r.owners.marks {
		m, signer, err := r.site.getMark(r.ctx, o)
		if isSilence(err) {
			return nil, err
		} else if err == nil && m.timeMs >= last[signer].timeMs {
			last[signer] = m
		}
	}
	var left []identity.PublicKey
	for signer, m := range last {
		// The operator may have copied the former place to this one, marks and all.
		if m.movedTo == "" || r.site.Archive().Includes(m.movedTo) {
			continue
		}
		if left = append(left, signer); vouched(root, left) {
			return fmt.Errorf("its validators have moved the archive to %.200q, and gone on there", m.movedTo), nil
		}
	}
	return nil, nil
}

// Seated has the validator's marks written in the background.
func (k *Keeper) Seated(seat Seat) {
	k.seat.Store(&seat)
	wake.Raise(k.seated)
}

// keepMarks marks the site as the ledger's, and each former place as left, once for each of the node's keys.
func (k *Keeper) keepMarks(ctx context.Context) {
	marked := map[string]bool{}
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-k.seated:
		case <-again:
		case <-ctx.Done():
			return
		}
		key, present := k.seat.Load().Key, k.Archive()
		for _, place := range append([]*archive.Archive{present}, k.config.Formers()...) {
			site, m, id := *k.Site, mark{timeMs: uint64(time.Now().UnixMilli())}, tagOf(key)+place.Location
			if site.Recovery = place.Recovery(); place != present {
				m.movedTo = present.Location
			}
			if marked[id] = marked[id] || site.putMark(ctx, key, m) == nil; !marked[id] {
				again = time.After(markAgainAfter)
			}
		}
	}
}
