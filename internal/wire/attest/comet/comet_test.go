package comet_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

var commitment = sha256.Sum256([]byte("block 6"))

// chain signs headers as a CometBFT chain with these validators would.
type chain struct {
	root route.TrustRoot
	set  *types.ValidatorSet
	keys map[string]ed25519.PrivateKey
}

func newChain(first, size int) chain {
	c := chain{keys: map[string]ed25519.PrivateKey{}}
	var public []ed25519.PublicKey
	for i := range size {
		seed := sha256.Sum256(fmt.Append(nil, first+i))
		key := ed25519.NewKeyFromSeed(seed[:])
		public = append(public, key.Public().(ed25519.PublicKey))
		c.keys[string(public[i])] = key
	}
	c.root = comet.Root(public)
	c.set = types.NewValidatorSet(comet.Validators(c.root.Data))
	return c
}

func (c chain) header() *types.Header {
	return &types.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: comet.ChainPrefix + "test", Height: 7,
		Time: time.Unix(1_800_000_000, 5).UTC(), AppHash: commitment[:], ProposerAddress: c.set.Validators[0].Address,
		ValidatorsHash: c.set.Hash(), NextValidatorsHash: c.set.Hash(),
	}
}

// commit has every validator vote, after edit has changed its vote.
func (c chain) commit(header *types.Header, edit func(*types.Vote)) *types.Commit {
	id := types.BlockID{Hash: header.Hash(), PartSetHeader: types.PartSetHeader{Total: 2, Hash: commitment[:]}}
	commit := &types.Commit{Height: header.Height, Round: 1, BlockID: id}
	for i, validator := range c.set.Validators {
		vote := &types.Vote{
			Type: cmtproto.PrecommitType, Height: header.Height, Round: 1, BlockID: id,
			Timestamp: header.Time.Add(time.Duration(i) * time.Millisecond), ValidatorAddress: validator.Address,
			ValidatorIndex: int32(i),
		}
		if edit != nil {
			edit(vote)
		}
		vote.Signature = ed25519.Sign(c.keys[string(validator.PubKey.Bytes())],
			types.VoteSignBytes(header.ChainID, vote.ToProto()))
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	return commit
}

// encodeHeader makes an attestation as a node of rules version 1 did.
func encodeHeader(header *types.Header, commit *types.Commit) ([]byte, error) {
	encoded, err := header.ToProto().Marshal()
	if err != nil {
		return nil, fmt.Errorf("encode header %d: %w", header.Height, err)
	}
	parts := commit.BlockID.PartSetHeader
	out := codec.AppendUints(codec.AppendBytes(nil, encoded), uint64(commit.Round), uint64(parts.Total))
	out = append(out, parts.Hash...)
	missing := quorum.Threshold(len(commit.Signatures))
	for position, vote := range commit.Signatures {
		if vote.BlockIDFlag != types.BlockIDFlagCommit {
			continue
		}
		// Seconds wrap round if negative: one validator's absurd clock must not spoil the attestation.
		out = codec.AppendUints(out, uint64(position), uint64(vote.Timestamp.Unix()),
			uint64(vote.Timestamp.Nanosecond()))
		out = append(out, vote.Signature...)
		if missing--; missing == 0 {
			return out, nil
		}
	}
	return nil, fmt.Errorf("the commit of block %d needs %d more signatures", header.Height, missing)
}

func (c chain) attest(t testing.TB, header *types.Header, edit func(*types.Vote)) []byte {
	t.Helper()
	attestation, err := encodeHeader(header, c.commit(header, edit))
	if err != nil {
		t.Fatal(err)
	}
	return attestation
}

func TestHeaderAttestsTheBlockBeforeIt(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 5, 6, 7, 10, limit.Validators} {
		c := newChain(0, size)
		attestation := c.attest(t, c.header(), nil)
		got, err := comet.Verifier{}.Verify(c.root.Data, attestation)
		if want := (route.Attested{Height: 6, TimeMs: 1_800_000_000_000, Commitment: commitment}); err != nil ||
			got != want {
			t.Errorf("%d validators: got %v, %v", size, got, err)
		}
		if len(attestation) > limit.AttestationBytes {
			t.Errorf("%d validators: %d bytes", size, len(attestation))
		}
	}
}

func TestOneOddValidatorSpoilsNothing(t *testing.T) {
	c := newChain(0, 4)
	for name, edit := range map[string]func(*types.Vote){
		"votes for no block": func(v *types.Vote) { v.BlockID = types.BlockID{} },
		"clock in year 1":    func(v *types.Vote) { v.Timestamp = time.Time{} },
		"clock in year 9999": func(v *types.Vote) { v.Timestamp = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) },
	} {
		attestation := c.attest(t, c.header(), func(v *types.Vote) {
			if v.ValidatorIndex == 0 {
				edit(v)
			}
		})
		if _, err := (comet.Verifier{}).Verify(c.root.Data, attestation); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// R12: only the registered trust root attests. R14: a set that shares a quorum with it does not.
func TestRejections(t *testing.T) {
	c, rotated := newChain(0, 4), newChain(1, 4)
	with := func(edit func(*types.Header)) []byte {
		header := c.header()
		edit(header)
		return c.attest(t, header, nil)
	}
	good := c.attest(t, c.header(), nil)
	r := codec.NewReader(good)
	header, votes := r.Bytes(), r.Rest()
	const voteBytes = 1 + 5 + 3 + ed25519.SignatureSize
	last := len(good) - voteBytes

	for name, attestation := range map[string][]byte{
		"empty":                nil,
		"next validator set":   rotated.attest(t, rotated.header(), nil),
		"names another set":    with(func(h *types.Header) { h.ValidatorsHash = rotated.set.Hash() }),
		"another application":  with(func(h *types.Header) { h.ChainID = "elsewhere" }),
		"first header":         with(func(h *types.Header) { h.Height = 1 }),
		"no app hash":          with(func(h *types.Header) { h.AppHash = nil }),
		"long app hash":        with(func(h *types.Header) { h.AppHash = make([]byte, 33) }),
		"prevotes":             c.attest(t, c.header(), func(v *types.Vote) { v.Type = cmtproto.PrevoteType }),
		"mixed rounds":         c.attest(t, c.header(), func(v *types.Vote) { v.Round = 1 + v.ValidatorIndex%2 }),
		"two of four":          good[:last],
		"one signer twice":     slices.Concat(good[:last], good[last-voteBytes:last]),
		"trailing byte":        slices.Concat(good, []byte{0}),
		"unknown header field": append(codec.AppendBytes(nil, slices.Concat(header, []byte{15 << 3, 1})), votes...),
		"vote after year 9999": slices.Concat(codec.AppendUints(slices.Clone(good[:last]), 2, 1<<40, 0),
			good[len(good)-ed25519.SignatureSize:]),
	} {
		if got, err := (comet.Verifier{}).Verify(c.root.Data, attestation); err == nil {
			t.Errorf("%s: verified as %v", name, got)
		}
	}
	for _, root := range [][]byte{nil, bytes.Repeat(c.root.Data[:32], 4), c.root.Data[:96]} {
		if _, err := (comet.Verifier{}).Verify(root, good); err == nil {
			t.Errorf("verified under root %x", root)
		}
	}
}

func TestEveryBitIsCovered(t *testing.T) {
	c := newChain(0, 4)
	good := c.attest(t, c.header(), nil)
	for bit := range 8 * len(good) {
		altered := slices.Clone(good)
		altered[bit/8] ^= 1 << (bit % 8)
		if _, err := (comet.Verifier{}).Verify(c.root.Data, altered); err == nil {
			t.Errorf("verified with bit %d of byte %d flipped", bit%8, bit/8)
		}
	}
}

func TestCheckRoot(t *testing.T) {
	good := newChain(0, 4).root.Data
	if err := (comet.Verifier{}).CheckRoot(good); err != nil {
		t.Error(err)
	}
	for name, root := range map[string][]byte{
		"empty": nil, "repeated": bytes.Repeat(good[:32], 2), "zero key": make([]byte, 32),
		"too many": newChain(0, limit.Validators+1).root.Data,
	} {
		if (comet.Verifier{}).CheckRoot(root) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzVerify(f *testing.F) {
	c := newChain(0, 4)
	f.Add(c.attest(f, c.header(), nil))
	f.Fuzz(func(t *testing.T, attestation []byte) {
		got, err := comet.Verifier{}.Verify(c.root.Data, attestation)
		if err == nil && got != (route.Attested{Height: 6, TimeMs: 1_800_000_000_000, Commitment: commitment}) {
			t.Fatalf("forged %v", got)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	for _, size := range []int{1, 4} {
		c := newChain(0, size)
		attestation := c.attest(b, c.header(), nil)
		b.Run(fmt.Sprint(size, " validators"), func(b *testing.B) {
			for b.Loop() {
				if _, err := (comet.Verifier{}).Verify(c.root.Data, attestation); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
