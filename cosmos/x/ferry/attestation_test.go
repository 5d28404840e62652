package ferry_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	ics23 "github.com/cosmos/ics23/go"
	"golang.org/x/mod/sumdb/tlog"

	"tidewater.example/ferry/broker"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/route"
)

// anchor proves the last block with a header whose validators have these keys and equal power. They all sign it.
func (f *fixture) anchor(chainID string, keys ...ed25519.PrivateKey) []byte {
	request := &abci.RequestQuery{
		Path: "/store/ferry/key", Data: []byte(attestation.HeadKey), Height: f.LastBlockHeight(), Prove: true,
	}
	proven, err := f.Query(f.Context(), request)
	must(f.T, err)
	var inStore, inChain ics23.CommitmentProof
	must(f.T, inStore.Unmarshal(proven.ProofOps.Ops[0].Data))
	must(f.T, inChain.Unmarshal(proven.ProofOps.Ops[1].Data))

	var list []*types.Validator
	signers := map[string]ed25519.PrivateKey{}
	for _, key := range keys {
		validator := types.NewValidator(cmted25519.PrivKey(key).PubKey(), 1)
		list, signers[validator.Address.String()] = append(list, validator), key
	}
	set, now := types.NewValidatorSet(list), time.Now().UTC()
	header := &types.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: chainID,
		Height: f.LastBlockHeight() + 1, Time: now,
		ValidatorsHash: set.Hash(), AppHash: f.LastCommitID().Hash, ProposerAddress: list[0].Address,
	}
	commit := &types.Commit{
		Height: header.Height, BlockID: types.BlockID{
			Hash: header.Hash(), PartSetHeader: types.PartSetHeader{Total: 1, Hash: header.Hash()},
		},
	}
	for i, validator := range set.Validators {
		now := cmp.Or(f.voteTimes[i], now)
		vote := &cmtproto.Vote{
			Type: cmtproto.PrecommitType, Height: header.Height, BlockID: commit.BlockID.ToProto(), Timestamp: now,
		}
		commit.Signatures = append(commit.Signatures, types.CommitSig{
			BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: validator.Address, Timestamp: now,
			Signature: ed25519.Sign(signers[validator.Address.String()], types.VoteSignBytes(chainID, vote)),
		})
	}
	validators, err := attestation.ValidatorsOf(list)
	must(f.T, err)
	anchor := attestation.Anchor{
		Signed: types.SignedHeader{Header: header, Commit: commit}, Validators: validators, InStore: inStore.GetExist(),
		InChain: inChain.GetExist(),
	}
	encoded, err := anchor.Encode()
	must(f.T, err)
	return encoded
}

// attest takes an anchor of the last block.
func (f *fixture) attest(height uint64, anchor []byte) []byte {
	var response modulev1.PathResponse
	f.ask("Path", &modulev1.PathRequest{Height: height, Blocks: f.status().Height + 1}, &response)
	var path tlog.RecordProof
	for _, hash := range response.Path {
		path = append(path, tlog.Hash(hash))
	}
	return attestation.Attest(ferry.Attested(f.record(height)), path, anchor)
}

// Get implements kv.Reader.
func (f *fixture) Get(key []byte) []byte {
	var response modulev1.ValueResponse
	f.ask("Value", &modulev1.ValueRequest{Key: key}, &response)
	return response.Value
}

// delivery is one segment of the route to the peer, under the latest header.
func (f *fixture) delivery(number uint64) []byte {
	view := broker.New(broker.Config{
		Network: f.world.Network, Ledger: f.world.Ledger, Verifier: f.world.Verifiers,
	}).View(f)
	segment, _ := view.Segment("peer", number)
	proof := route.Commit(f.record(segment.Height).GetStatements()).Prove(segment.Position,
		f.attest(segment.Height, f.anchor(chainID, f.validators...)))
	return route.EncodeDelivery(segment.Previous, [][]byte{segment.Body}, proof)
}

// P3: coins are paid on a callback, and refunded on a rollback.
func TestPaymentsEnd(t *testing.T) {
	f := newFixture(t)
	before := f.balance(f.admin, payment.Denom)
	f.want(f.block(f.pay(5, "peer/echo"), f.pay(7, "peer/missing")), nil, nil)
	f.want(f.block(f.submit(f.peer.Block(f.delivery(1))[0])), nil)
	spent, paid, held := before-f.balance(f.admin, payment.Denom), f.balance(shop, payment.Denom),
		f.balance(payment.Escrow, payment.Denom)
	if spent != 5 || paid != 5 || held != 0 {
		t.Errorf("the payer spent %d, the shop has %d and the escrow %d; want 5, 5 and 0", spent, paid, held)
	}
}

// P4: the latest header proves every block, and no byte of the proof can change.
func TestAttestation(t *testing.T) {
	f := newFixture(t)
	root := f.status().Root
	for range 7 {
		f.block()
	}
	anchor := f.anchor(chainID, f.validators...)
	for height := range f.status().Height + 1 {
		got, err := attestation.Verifier{}.Verify(root, f.attest(height, anchor))
		if want := ferry.Attested(f.record(height)); err != nil || got != want {
			t.Fatalf("block %d is attested as %v, want %v: %v", height, got, want, err)
		}
	}
	sound := f.attest(3, anchor)
	for i := range sound {
		for _, bit := range []byte{1, 0x80} {
			altered := bytes.Clone(sound)
			altered[i] ^= bit
			if _, err := (attestation.Verifier{}).Verify(root, altered); err == nil {
				t.Errorf("the attestation passes with byte %d of %d altered", i, len(sound))
			}
		}
		if _, err := (attestation.Verifier{}).Verify(root, sound[:i]); err == nil {
			t.Errorf("the attestation passes when cut to %d bytes", i)
		}
	}
}

// R22: a header needs over a third of the root's power, its chain's name, and a block that follows the root.
func TestWhoseHeadersARootAttests(t *testing.T) {
	f := newFixture(t)
	root, err := attestation.DecodeRoot(f.status().Root)
	must(t, err)
	later := root
	later.After = 1
	stranger := identity.NewKey()
	for name, c := range map[string]struct {
		root    attestation.Root
		chainID string
		signers []ed25519.PrivateKey
		passes  bool
	}{
		"half of the power": {root, chainID, f.validators[:2], true},
		"a quarter":         {root, chainID, []ed25519.PrivateKey{f.validators[0], stranger}, false},
		"a stranger":        {root, chainID, []ed25519.PrivateKey{stranger}, false},
		"another chain":     {root, "other", f.validators, false},
		"an earlier block":  {later, chainID, f.validators, false},
	} {
		_, err := attestation.Verifier{}.Verify(c.root.TrustRoot().Data, f.attest(1, f.anchor(c.chainID, c.signers...)))
		if (err == nil) != c.passes {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

// R14: the root stays while power drifts a little, and then follows it. The module keeps only a true anchor of that.
func TestRootFollowsStaking(t *testing.T) {
	f := newFixture(t)
	first := f.status().Root
	back := func(power int64) {
		operator := sdk.ValAddress(link.AddressOf(f.validators[0].Public().(ed25519.PublicKey)))
		stake := sdk.NewCoin(sdk.DefaultBondDenom, sdk.TokensFromConsensusPower(power, sdk.DefaultPowerReduction))
		f.want(f.block(f.sign(ampleGas, stakingtypes.NewMsgDelegate(f.admin.String(), operator.String(), stake))), nil)
	}
	back(200) // Its share goes from 100/400 to 300/600, which is exactly a quarter more.
	if !bytes.Equal(f.status().Root, first) {
		t.Fatal("the root moved too soon")
	}
	early := f.anchor(chainID, f.validators...)
	back(1)
	status := f.status()
	next, err := attestation.DecodeRoot(status.Root)
	must(t, err)
	if !slices.ContainsFunc(next.Validators, func(v attestation.Validator) bool { return v.Power == 301 }) ||
		len(status.Unkept) != 1 {
		t.Fatalf("the root is %+v, with %d rotations to prove", next, len(status.Unkept))
	}

	// The peer follows the rotation, which the former validators attest.
	if f.peer.Block(f.delivery(1)); !bytes.Equal(f.peer.Receiver().Root.Data, status.Root) {
		t.Error("the peer has not followed the rotation")
	}
	keep := func(anchor []byte) []byte {
		return f.sign(ampleGas,
			&modulev1.MsgKeepAnchor{Sender: f.admin.String(), Height: status.Height, Anchor: anchor})
	}
	sound := f.anchor(chainID, f.validators...)
	f.want(f.block(keep(early), keep(f.anchor(chainID, identity.NewKey())), keep(sound), keep(sound)),
		ferry.ErrInvalid, ferry.ErrInvalid, nil, ferry.ErrDuplicate)
	if unkept := f.status().Unkept; len(unkept) > 0 {
		t.Errorf("rotation %d is still to be proven", unkept[0].Height)
	}
}
