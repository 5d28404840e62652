package ferry_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// D1, D2, D4: a module takes a leg of one deal, and makes another.
func TestAModuleTakesPartInDeals(t *testing.T) {
	f := fixtureOf(t, ledgertest.NewWorld("peer", "other"))
	other := f.world.NewPeer(t, "other", f.world.Genesis.Peers[0].Root) // It takes no deliveries.
	var runs []string
	noting := func(what string) func(sdk.Context, contract.Call) error {
		return func(_ sdk.Context, call contract.Call) error {
			runs = append(runs,
				fmt.Sprintf("%s %s%s %s", what, call.Payload, call.Deal.Legs[1].Payload, call.Deal.Terms))
			return nil
		}
	}
	f.block()
	f.restart(f.world.Contracts, nil)
	caller := f.Ferry.Register("tester", ferry.Handlers{
		Propose: noting("propose"), Prepare: noting("prepare"), Commit: noting("commit"), Abort: noting("abort"),
		ReadsTerms: true,
	})
	at := func(ledger string) contract.Address { return contract.Address{Ledger: ledger, Service: "tester"} }
	leg := route.LegBody{Salt: make([]byte, route.SaltBytes), Payload: []byte("cargo")}
	leg.Manifest = route.Manifest{
		Source: at("peer"), DeadlineMs: time.Now().Add(time.Hour).UnixMilli(), Terms: "S1",
		Legs: []route.LegEntry{
			{To: at(f.world.Ledger), Index: 1, Digest: route.LegDigest(leg.Salt, leg.Payload)},
			{To: at("other"), Index: 1},
		},
	}
	word := func(stance route.Stance) []byte {
		said := route.DealWord{Stance: stance, ID: leg.Manifest.ID()}
		return (&route.Message{Kind: route.Word, Body: said.Encode()}).AppendTo(nil)
	}
	call := route.Message{
		Kind: route.Call, Leg: true, Pair: leg.Manifest.Pair(0), Index: 1, DeadlineMs: leg.Manifest.DeadlineMs,
		Body: leg.Encode(),
	}
	greeting := route.Greeting(route.ReadsLong | route.ReadsDeals | route.ReadsDealTerms)
	for _, delivery := range [][]byte{
		other.Forge(greeting), f.peer.Forge(greeting), f.peer.Forge(call.AppendTo(nil)),
		f.peer.Forge(word(route.SaysCommit)), other.Forge(word(route.SaysLocked)),
	} {
		f.want(f.block(f.submit(delivery)), nil)
	}
	if verdicts := f.verdicts(); !slices.Equal(verdicts, []contract.Reason{contract.Executed}) {
		t.Errorf("the last block's verdicts are %v", verdicts)
	}

	ctx := sdk.NewContext(f.CommitMultiStore(), cmtproto.Header{Time: time.Now()}, false, f.Logger())
	key, err := caller.Send(ctx, "tester", contract.Request{
		Timeout: time.Minute, Legs: []contract.Leg{{To: at("peer")}, {To: at("other"), Payload: []byte("money")}},
		Terms: []byte("S2"),
	})
	must(t, err)
	f.block()
	f.now = time.Now().Add(time.Hour)
	f.block()
	for outcome, err := range event.Outcomes(f.record(f.status().Height).GetOutcomes()) {
		must(t, err)
		runs = append(runs, fmt.Sprint(outcome.Key == key, outcome.Reason, len(outcome.Deal.Legs)))
	}
	want := []string{"prepare cargo S1", "commit cargo S1", "propose money S2", "true expired 2"}
	if !slices.Equal(runs, want) {
		t.Errorf("got %q, want %q", runs, want)
	}
}

func TestA2AModulesCallIsNotSavedWithoutItsDocuments(t *testing.T) {
	f := fixtureOf(t, ledgertest.NewWorld("peer", "other"))
	f.block()
	f.restart(f.world.Contracts, nil)
	caller := f.Ferry.Register("tester", ferry.Handlers{})
	ctx := sdk.NewContext(f.CommitMultiStore(), cmtproto.Header{Time: time.Now()}, false, f.Logger())
	peer, other := contract.Address{Ledger: "peer", Service: "echo"}, contract.Address{Ledger: "other", Service: "echo"}
	bill := []contract.Attachment{{ID: strings.Repeat("ab", 32)}}
	for _, request := range []contract.Request{
		{To: peer, Attachments: bill}, {Legs: []contract.Leg{{To: peer}, {To: other, Attachments: bill}}},
	} {
		if _, err := caller.Send(ctx, "tester", request); !strings.Contains(fmt.Sprint(err), "only a handler") {
			t.Errorf("%+v gets %v", request, err)
		}
	}
}
