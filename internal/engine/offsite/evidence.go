package offsite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

var errStrangers = errors.New("too few of the validators that this machine knows have signed it")

// evidence is what a folder's objects of one height show.
type evidence struct {
	// proved is that block, or zero. isInOffice says that a set which the walk knows was in office there.
	proved     route.Attested
	isInOffice bool
	// attested is the latest of which they have an attestation, which may be the block before.
	attested route.Attested
	// records has one for each commitment.
	records map[route.Hash]*ledgerv1.Block
	// claimants are the tags of the seats that have left anything but junk, and sealed is why one's does not open.
	claimants []string
	sealed    error
	// strange is set if an object may be of validators that the walk does not know. strangeMs is the time that it
	// claims, if it opens.
	strange   error
	strangeMs int64
}

func (e *evidence) noteAttested(attested route.Attested) {
	if attested.Height > e.attested.Height {
		e.attested = attested
	}
}

// An exhibit is a copy of a block, or a manifest, which stands for one.
type exhibit struct {
	archive.Object
	isCopy bool
}

// exhibits lists a height's objects that are named for the seats, and then those that may be any other validator's.
func (w *walk) exhibits(height uint64) (ofSeats, others []exhibit, _ error) {
	copies, errCopies := w.listing(w.f.blocksPrefix(height / folderBlocks))
	manifests, errManifests := w.listing(w.f.name("c"))
	for i, o := range slices.Concat(copies[height], manifests[height]) {
		if x := (exhibit{o, i < len(copies[height])}); isNamedFor(o, w.sets...) {
			ofSeats = append(ofSeats, x)
		} else if !w.owners.isForeign(o) {
			others = append(others, x)
		}
	}
	return ofSeats, others, cmp.Or(errCopies, errManifests)
}

// examine reads objects of one height until they prove its block.
func (w *walk) examine(height uint64, exhibits []exhibit) (found evidence, _ error) {
	found.records = map[route.Hash]*ledgerv1.Block{}
	// No voucher covers a copy's time, so that too needs an honest validator's word, in an object of its own.
	signers, inOffice := map[route.Attested][]identity.PublicKey{}, map[route.Attested][]identity.PublicKey{}
	for _, x := range exhibits {
		c, err := w.open(x, height)
		if isSilence(err) {
			return found, err
		} else if errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrJunk) {
			continue
		}
		isSeats := isNamedFor(x.Object, w.sets...)
		if isSeats {
			found.claimants = append(found.claimants, tagIn(x.Object))
		}
		if err != nil && isSeats {
			found.sealed = err
		} else if err != nil {
			found.strange = err
		}
		if err != nil || w.f.generation.Check(w.f.Network, w.f.Ledger, c.record) != nil {
			continue
		}
		claimed := route.Attested{Height: height, TimeMs: c.record.GetTimeUnixMs(), Commitment: c.commitment}
		attested, known := w.attestedIn(c)
		found.records[c.commitment] = c.record
		if found.noteAttested(attested); !known {
			found.strange = fmt.Errorf("the archive's object %s: %w", x.Name, errStrangers)
			found.strangeMs = claimed.TimeMs
		}
		if !x.isCopy || tagIn(x.Object) == publicTag(c.validator[:]) {
			if signers[claimed] = append(signers[claimed], c.validator); known {
				inOffice[claimed] = append(inOffice[claimed], c.validator)
			}
		}
		switch {
		case w.vouches(inOffice[claimed]):
			found.proved, found.isInOffice = claimed, true
			return found, nil
		case attested.Commitment == c.commitment && (!w.ofFolder || x.isCopy && w.f.generation.BeginsAt(height)):
			found.proved, found.isInOffice = attested, true
			return found, nil
		case w.vouches(signers[claimed]):
			found.proved = claimed
		}
	}
	return found, nil
}

// proofAt returns the block that the seats prove at a height, or zero.
func (w *walk) proofAt(height uint64) (route.Attested, error) {
	ofSeats, _, err := w.exhibits(height)
	if err != nil {
		return route.Attested{}, err
	}
	found, err := w.examine(height, ofSeats)
	return found.proved, err
}

func (w *walk) open(x exhibit, height uint64) (*blockCopy, error) {
	if x.isCopy {
		return w.f.getBlock(w.ctx, x.Object, height)
	}
	return w.f.getCheckpointed(w.ctx, x.Object, height)
}

func (w *walk) vouches(signers []identity.PublicKey) bool {
	return slices.ContainsFunc(w.sets, func(root route.TrustRoot) bool { return vouched(root, signers) })
}

// areEnough reports whether some tags are of so many seats of one set that one of them is honest.
func (w *walk) areEnough(tags []string) bool {
	return slices.ContainsFunc(w.sets, func(root route.TrustRoot) bool {
		return countSeats(tags, root) > quorum.Faulty(len(quorum.Validators(root.Data)))
	})
}

// attestedIn returns what a known set has attested in a copy, if anything, and whether such a set is in office there.
func (w *walk) attestedIn(c *blockCopy) (attested route.Attested, known bool) {
	untrusted, height := c.attestation()
	for _, root := range w.sets {
		if said, err := w.verifiers.Attested(root, untrusted); err == nil && said.Height == height {
			attested = said
		}
	}
	if !catchup.IsNote(c.record.GetAttestation()) {
		return attested, attested.Height > 0
	}
	named, _ := catchup.SplitNote(c.record.GetAttestation())
	root, err := route.DecodeTrustRoot(named)
	return attested, err == nil && slices.ContainsFunc(w.sets, root.Equal)
}

// getCheckpointed reads a manifest as one validator's copy of its block.
func (f folder) getCheckpointed(ctx context.Context, o archive.Object, height uint64) (*blockCopy, error) {
	m, err := f.getManifest(ctx, o, height)
	if err != nil {
		return nil, err
	}
	return &blockCopy{
		voucher: voucher{validator: m.signer}, record: m.record, commitment: event.CommitmentOf(m.record),
	}, nil
}
