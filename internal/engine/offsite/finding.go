package offsite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

var errStrangers = errors.New("too few of the validators that this machine knows have signed it")

// A finding is what a folder's objects show of a block: that it was made, nothing, or that this machine cannot tell.
type finding struct {
	// Its Height is zero if they show nothing. Its time is zero if none of them opens.
	route.Attested
	// unknown is why they cannot be judged.
	unknown error
}

func (f finding) isProof() bool { return f.Height > 0 && f.unknown == nil }

// findings yields those on a folder's blocks after a height, from the last down. It leaves in failure why it has ended
// early.
func (r *Reader) findings(f folder, after uint64, ofFolder bool, failure *error) iter.Seq[finding] {
	return func(yield func(finding) bool) {
		for height := range r.heights(f, after, failure) {
			found, err := r.judge(f, height, ofFolder)
			if *failure = err; err != nil || found.Height > after && !yield(found) {
				return
			}
		}
	}
}

// lastFinding returns the first that findings would.
func (r *Reader) lastFinding(f folder, after uint64) (_ finding, failure error) {
	for found := range r.findings(f, after, false, &failure) {
		return found, nil
	}
	return finding{}, failure
}

// heights yields those after one of which a folder has any object, from the last down.
func (r *Reader) heights(f folder, after uint64, failure *error) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		folders, errFolders := r.listing(f.name("b"))
		manifests, errManifests := r.listing(f.name("c"))
		if *failure = cmp.Or(errFolders, errManifests); *failure != nil {
			return
		}
		byFolder := map[uint64][]uint64{}
		for number := range folders {
			byFolder[number] = nil
		}
		for height := range manifests {
			byFolder[height/folderBlocks] = append(byFolder[height/folderBlocks], height)
		}
		for _, number := range slices.Backward(slices.Sorted(maps.Keys(byFolder))) {
			if number < (after+1)/folderBlocks {
				return
			}
			copies, err := r.listing(f.blocksPrefix(number))
			if *failure = err; err != nil {
				return
			}
			heights := slices.AppendSeq(byFolder[number], maps.Keys(copies))
			slices.Sort(heights)
			for _, height := range slices.Backward(slices.Compact(heights)) {
				if height > after && !yield(height) {
					return
				}
			}
		}
	}
}

// judge reads a folder's objects of one height. Their notes may prove only the block before. A proof ofFolder also
// shows that the block is of the folder's generation, which an attestation does only for the first.
func (r *Reader) judge(f folder, height uint64, ofFolder bool) (found finding, _ error) {
	copies, errCopies := r.listing(f.blocksPrefix(height / folderBlocks))
	manifests, errManifests := r.listing(f.name("c"))
	if err := cmp.Or(errCopies, errManifests); err != nil {
		return found, err
	}
	// No voucher covers a copy's time, so that too needs an honest validator's word, in an object of its own.
	signers := map[route.Attested][]identity.PublicKey{}
	for i, o := range slices.Concat(copies[height], manifests[height]) {
		if r.owners.isForeign(o) {
			continue
		}
		isCopy, read := i < len(copies[height]), f.getCheckpointed
		if isCopy {
			read = f.getBlock
		}
		c, err := read(r.ctx, o, height)
		switch {
		case isSilence(err):
			return finding{}, err
		case errors.Is(err, archive.ErrDamaged) && !errors.Is(err, archive.ErrJunk) && found.unknown == nil:
			found = finding{route.Attested{Height: height}, err}
		}
		if err != nil || f.generation.Check(f.Network, f.Ledger, c.record) != nil {
			continue
		}
		claimed := route.Attested{Height: height, TimeMs: c.record.GetTimeUnixMs(), Commitment: c.commitment}
		if !isCopy || tagIn(o) == publicTag(c.validator[:]) {
			signers[claimed] = append(signers[claimed], c.validator)
		}
		vouches := func(root route.TrustRoot) bool { return vouched(root, signers[claimed]) }
		attested, known := r.attestedIn(c)
		switch {
		case slices.ContainsFunc(r.trusted(), vouches):
			return finding{Attested: claimed}, nil
		case attested.Commitment == c.commitment && (!ofFolder || isCopy && f.generation.BeginsAt(height)):
			return finding{Attested: attested}, nil
		case !known:
			found = finding{claimed, fmt.Errorf("the archive's object %s: %w", o.Name, errStrangers)}
		case !ofFolder && found.Height == 0:
			found.Attested = attested
		}
	}
	return found, nil
}

// attestedIn returns what a trusted set has attested in a copy, if anything, and whether such a set is in office there.
func (r *Reader) attestedIn(c *blockCopy) (attested route.Attested, known bool) {
	untrusted, height := c.attestation()
	for _, root := range r.trusted() {
		if said, err := r.verifiers.Attested(root, untrusted); err == nil && said.Height == height {
			attested = said
		}
	}
	if !catchup.IsNote(c.record.GetAttestation()) {
		return attested, attested.Height > 0
	}
	named, _ := catchup.SplitNote(c.record.GetAttestation())
	root, err := route.DecodeTrustRoot(named)
	return attested, err == nil && slices.ContainsFunc(r.trusted(), root.Equal)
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
