package link

import (
	"context"
	"errors"
	"testing"

	"github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	ics23 "github.com/cosmos/ics23/go"
	"google.golang.org/grpc"
)

// crookedAbsence has two neighbours under a node with one child too many, on which ICS-23 panics.
func crookedAbsence(t testing.TB) (inStore, inChain []byte) {
	leaf := *ics23.IavlSpec.LeafSpec
	leaf.Prefix = []byte{0, 2, 2}
	node := []byte{2, 4, 2}
	var sides [2]*ics23.ExistenceProof
	for i, key := range []string{"a", "z"} {
		sides[i] = &ics23.ExistenceProof{Key: []byte(key), Value: []byte(key), Leaf: &leaf}
		hash, _ := sides[i].Calculate()
		node = append(append(node, 32), hash...)
	}
	node = append(node, make([]byte, 33)...)
	for i, side := range sides {
		at := 4 + 33*i
		side.Path = []*ics23.InnerOp{{Hash: ics23.HashOp_SHA256, Prefix: node[:at:at], Suffix: node[at+32:]}}
	}
	root, errRoot := sides[0].Calculate()
	absence := &ics23.CommitmentProof_Nonexist{Nonexist: &ics23.NonExistenceProof{Left: sides[0], Right: sides[1]}}
	inStore, errStore := (&ics23.CommitmentProof{Proof: absence}).Marshal()
	inChain, errChain := (&ics23.ExistenceProof{Value: root}).Marshal()
	if err := errors.Join(errRoot, errStore, errChain); err != nil {
		t.Fatal(err)
	}
	return inStore, inChain
}

// R22. No proof leads to this header, so each must be refused, and none may panic.
func FuzzAProofFromTheNode(f *testing.F) {
	inStore, inChain := crookedAbsence(f)
	f.Add(inStore, inChain)
	f.Add([]byte{}, []byte{})
	header := &types.Header{AppHash: make([]byte, 32)}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		inStore, inChain := new(ics23.CommitmentProof), new(ics23.ExistenceProof)
		if errors.Join(gogoCodec{}.Unmarshal(first, inStore), gogoCodec{}.Unmarshal(second, inChain)) != nil {
			return
		}
		if value, err := checkLeaf(header, "ferry", []byte("m"), inStore, inChain); err == nil {
			t.Errorf("the value %q is believed", value)
		}
	})
}

type muteBank struct {
	banktypes.UnimplementedQueryServer
}

func (*muteBank) SpendableBalanceByDenom(
	context.Context, *banktypes.QuerySpendableBalanceByDenomRequest,
) (*banktypes.QuerySpendableBalanceByDenomResponse, error) {
	return new(banktypes.QuerySpendableBalanceByDenomResponse), nil
}

func TestAnAnswerWithNoBalanceIsAnError(t *testing.T) {
	node := served(t, func(s *grpc.Server) { banktypes.RegisterQueryServer(s, new(muteBank)) })
	account := &Account{node: node, gasPrice: sdk.NewDecCoins(sdk.NewInt64DecCoin("stake", 1))}
	account.tariff.Store(new(tariff))
	if _, _, err := account.Affords(t.Context(), 1, 1); !errors.Is(err, errMalformed) {
		t.Errorf("an empty answer gives %v", err)
	}
}
