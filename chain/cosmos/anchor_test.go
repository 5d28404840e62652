package cosmos

import (
	"fmt"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
)

// signedByAll returns a header of so many equal validators, and a root of them.
func signedByAll(t testing.TB, count int) (types.SignedHeader, Root) {
	set, signers := types.RandValidatorSet(count, 1)
	header := &types.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: "test", Height: 1, Time: time.Now(),
		ValidatorsHash: set.Hash(), ProposerAddress: set.Validators[0].Address,
	}
	id := types.BlockID{Hash: header.Hash(), PartSetHeader: types.PartSetHeader{Total: 1, Hash: header.Hash()}}
	votes := types.NewVoteSet(header.ChainID, 1, 0, cmtproto.PrecommitType, set)
	commit, err := types.MakeExtCommit(id, 1, 0, votes, signers, header.Time, false)
	if err != nil {
		t.Fatal(err)
	}
	validators, err := ValidatorsOf(set.Validators)
	if err != nil {
		t.Fatal(err)
	}
	return types.SignedHeader{Header: header, Commit: commit.ToCommit()}, Root{ChainID: "test", Validators: validators}
}

func TestAQuorumIsOverTwoThirdsOfTheRootsPower(t *testing.T) {
	signed, root := signedByAll(t, 4)
	root.ChainID = "earlier"
	for _, enough := range []bool{true, false} {
		_, absent := signedByAll(t, 1)
		root.Validators = append(root.Validators, absent.Validators...)
		if err := root.CheckQuorum(signed); (err == nil) != enough {
			t.Errorf("4 of %d give %v", len(root.Validators), err)
		}
	}
	signed, root = signedByAll(t, 4)
	if signed.AppHash = []byte("another"); root.CheckQuorum(signed) == nil {
		t.Error("a commit serves for another header")
	}
}

func BenchmarkHeader(b *testing.B) {
	for _, count := range []int{4, 100, MaxValidators} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			signed, root := signedByAll(b, count)
			for b.Loop() {
				if err := root.checkHeader(signed, setOf(root.Validators)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
