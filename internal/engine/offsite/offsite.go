// Package offsite keeps what it takes to rebuild a CometBFT ledger in its archive, and rebuilds it from there.
//
// That is a recent checkpoint of the state, in the chunks in which nodes copy it from each other, and a copy of each
// later block with its writes. Each generation has a folder of its own:
//
//	gGENERATION/cHEIGHT.READERS.VALIDATOR  one validator's manifest of a checkpoint
//	gGENERATION/sHEIGHT/pINDEX.ID          a chunk of the checkpoint, which all its manifests share
//	gGENERATION/bFOLDER/hHEIGHT.VALIDATOR  one validator's copy of a block, with .attested if it is the record alone
//	gGENERATION/bFOLDER/pHEIGHT.N.ID.TAG   a further piece of a validator's copy, if that is a shard
//	fOWNER.GENERATION/vVALIDATOR           one validator's gate, which has its floor, and any stop or move
//	fOWNER.GENERATION/stop                 a recovery's announcement of the generation, or its stop of all of it
//	fOWNER.end                             a settlement's word that no generation is to follow
//	oOWNER.VALIDATOR                       one validator's mark, which says whose it is and whether it has moved
//	wNODE                                  what a node keeps for other ledgers, which package sighting writes
//
// Invariants:
//   - A checkpoint counts only on the signatures of over a third of the validators, so one is honest.
//   - A block counts only on its attestation, or as the last one on as many signatures. Its writes and events must
//     match its state statement. A last one with fewer signatures is run again from its decision, or is a doubt.
//   - With off-site blocks, a validator has written its copy before it signs. So an attested block has a copy from over
//     a third of the validators, whatever the faulty ones did. So many shards give a large block back.
//   - A fenced validator writes over no other block, and reads its gate between its copy and its signature. So a Reader
//     that is made after a Stop sees every block that is ever attested. Floors rise before copies are deleted.
//   - A node writes and deletes only in its own store. If the ledger has several, each has the checkpoints' chunks, and
//     nothing is deleted for a checkpoint until a quorum has signed it. So a lost store is one faulty validator.
//   - The archive is whole only if it would outlast the loss of as many stores as may be lost. Otherwise a checkpoint
//     is due, even on an idle ledger, and no move ends.
//   - A signature here is of another kind than an attestation's, and can be no part of one.
//   - A block before a checkpoint that has neither a copy nor a span in the archive is owed its record until it has.
//   - A copy is deleted only behind the last two checkpoints, and once the archive has its span. No other
//     ledger's object is deleted.
//   - The machine's sets of validators are only where trust starts. Later ones follow from attested rotations, and
//     earlier ones from the blocks that hashes prove.
//   - An object that may show a later block or generation, and that the machine cannot judge, is a doubt or a refusal.
//     One that the proved blocks show to be by no seat is neither.
//
// Start with keeper.go, which writes, and ending.go, which reads. See journal/off-site.md and journal/gates.md.
package offsite

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/signature"
)

const (
	blockDomain      = "ferry/off-site/block/v1"
	checkpointDomain = "ferry/off-site/checkpoint/v1"
)

// Site is one ledger's place in its archive.
type Site struct {
	archive.Recovery
	Network, Ledger string
	GenesisMs       int64
	// Versioned has a reader look among the objects that have been overwritten or deleted too.
	Versioned bool
	// Gapless says that the ledger makes no block which it has not copied.
	Gapless bool
	// Rerun, if set, lets a reader prove a last block of which too few copies are left.
	Rerun Rerun
}

// in returns the same ledger's site in another archive.
func (s Site) in(place *archive.Archive) *Site {
	s.Recovery = place.Recovery()
	return &s
}

// everywhere is for reading what all the validators have written, each of which may have a store of its own.
func (f folder) everywhere() folder { return folder{f.in(f.Archive().Everywhere()), f.generation} }

// Hedged is archive.Hedged for a job that reads a site.
func Hedged[T any](ctx context.Context, s Site, job func(context.Context, Site) (T, error)) (T, error) {
	return archive.Hedged(ctx, s.Archive(), func(ctx context.Context, all *archive.Archive) (T, error) {
		return job(ctx, *s.in(all))
	})
}

// stores has a folder for each store that the site reads.
func (f folder) stores() (each []folder) {
	for _, store := range f.Archive().Stores() {
		each = append(each, folder{f.in(store), f.generation})
	}
	return each
}

// folder is one generation's part of a site.
type folder struct {
	*Site
	generation generation.Generation
}

func (f folder) name(format string, arguments ...any) string {
	return "g" + f.generation.String() + "/" + fmt.Sprintf(format, arguments...)
}

// numbered lists what a folder has under a prefix, by the number that follows that.
func (s *Site) numbered(ctx context.Context, prefix string) (map[uint64][]archive.Object, error) {
	objects, err := s.List(ctx, prefix, s.Versioned)
	found := map[uint64][]archive.Object{}
	for _, o := range objects {
		digits, _, _ := strings.Cut(strings.TrimPrefix(path.Base(o.Name), path.Base(prefix)), ".")
		if number, err := strconv.ParseUint(digits, 10, 63); err == nil {
			found[number] = append(found[number], o)
		}
	}
	return found, err
}

// A voucher is one validator's word that a block or a state is the ledger's.
type voucher struct {
	validator identity.PublicKey
	signature []byte
}

func (f folder) signedBytes(domain string, digest route.Hash) []byte {
	signed := codec.AppendBytes(codec.AppendBytes([]byte(domain), f.Network), f.Ledger)
	signed = codec.AppendBytes(codec.AppendUints(signed, uint64(f.GenesisMs)), f.generation.String())
	return append(signed, digest[:]...)
}

func (f folder) vouch(ctx context.Context, key crypto.Signer, domain string, digest route.Hash) ([]byte, error) {
	public := identity.Public(key)
	signed, err := signature.By(ctx, key, f.signedBytes(domain, digest))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnsigned, err)
	}
	return append(public[:], signed...), nil
}

// errUnsigned is no fault of the archive's.
var errUnsigned = errors.New("the validator's key does not sign")

func readVoucher(r *codec.Reader) voucher { return voucher{r.Hash(), r.Take(ed25519.SignatureSize)} }

func (f folder) isSigned(v voucher, domain string, digest route.Hash) bool {
	return ed25519.Verify(v.validator[:], f.signedBytes(domain, digest), v.signature)
}

func tagOf(key crypto.Signer) string { return publicTag(key.Public()) }

func publicTag(key crypto.PublicKey) string { return fmt.Sprintf("%.8x", key) }

// seated counts the validators of a root that are among some keys, and says how many must include an honest one.
func seated(root route.TrustRoot, keys []identity.PublicKey) (count, enough int) {
	validators := quorum.Validators(root.Data)
	for _, validator := range validators {
		if slices.Contains(keys, identity.PublicKey(validator)) {
			count++
		}
	}
	return count, quorum.Faulty(len(validators)) + 1
}

func vouched(root route.TrustRoot, keys []identity.PublicKey) bool {
	count, enough := seated(root, keys)
	return count >= enough
}

// isQuorum holds for validators who would still vouch if as many were lost as may be faulty.
func isQuorum(root route.TrustRoot, keys []identity.PublicKey) bool {
	count, _ := seated(root, keys)
	return count >= quorum.Threshold(len(quorum.Validators(root.Data)))
}
