package ferry_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/api/paymentv1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// verdicts are those of the last block.
func (f *fixture) verdicts() (reasons []contract.Reason) {
	for verdict, err := range event.Verdicts(f.record(f.status().Height).GetVerdicts()) {
		must(f.T, err)
		reasons = append(reasons, verdict.Reason)
	}
	return reasons
}

// R3: a run that is rolled back leaves no write in another module, however it failed, and its neighbours are untouched.
func TestBankWritesGoWithTheHandler(t *testing.T) {
	f := newFixture(t)
	var txs [][]byte
	for _, payload := range []string{"first", "refuse", "panic", "spin", "hide", "oversize", "last"} {
		txs = append(txs, f.submit(f.peer.Call("tester", payload)))
	}
	response := f.block(txs...)
	want := []contract.Reason{
		contract.Executed, contract.Refused, contract.Failed, contract.Failed, contract.Failed, contract.Failed,
		contract.Executed,
	}
	if got := f.verdicts(); !slices.Equal(got, want) {
		t.Errorf("the verdicts are %v, want %v", got, want)
	}
	transfers := slices.DeleteFunc(response.Events, func(e abci.Event) bool { return e.Type != "transfer" })
	if paid := f.balance(shop, payment.Denom); paid != 2 || len(transfers) != 2 {
		t.Errorf("the shop has %d coins after %d events, want 2 of each", paid, len(transfers))
	}
}

// R12: only a delivery that takes effect is paid for, even if a proposer puts the others in a block.
func TestOnlyUsefulTransactionsCostAFee(t *testing.T) {
	f := newFixture(t)
	first, second, third := f.peer.Call("tester", "1"), f.peer.Call("tester", "2"), f.peer.Call("tester", "3")
	altered := bytes.Clone(second)
	altered[len(altered)-1] ^= 1
	signed := f.batch(f.world.Gateway, ledgertest.Send("peer", "echo", "key", nil))

	f.want(f.block(f.submit(first), f.submit(first), f.submit(third), f.submit(altered), f.submit(nil),
		f.submit(signed), f.submit(signed)),
		nil, ferry.ErrDuplicate, ferry.ErrGap, ferry.ErrInvalid, ferry.ErrInvalid, nil, ferry.ErrDuplicate)
	f.want(f.block(f.submit(first), f.submit(signed), f.submit(second)), ferry.ErrDuplicate, ferry.ErrDuplicate, nil)
	if paid := local.Funds - f.balance(f.admin, sdk.DefaultBondDenom); paid != 3*fee {
		t.Errorf("the submitter paid %d, want three fees of %d", paid, fee)
	}
}

// Every amount of gas either gets the call executed, or changes nothing.
func TestASubmittersGasDecidesNoCall(t *testing.T) {
	f := newFixture(t)
	delivery := f.peer.Call("tester", "call")
	for gas := uint64(0); gas < ampleGas; gas += 2000 {
		result := f.block(f.sign(gas,
			&modulev1.MsgSubmit{Sender: f.admin.String(), Transaction: delivery})).TxResults[0]
		verdicts := f.verdicts()
		if result.Code == 0 && slices.Equal(verdicts, []contract.Reason{contract.Executed}) {
			return
		}
		if result.Code != sdkerrors.ErrOutOfGas.ABCICode() && gas > 0 || len(verdicts) > 0 {
			t.Fatalf("with %d gas the transaction ended as %q, and the verdicts are %v", gas, result.Log, verdicts)
		}
	}
	t.Fatal("no amount of gas was enough")
}

func (f *fixture) pay(amount uint64, to string) []byte {
	return f.sign(ampleGas, &paymentv1.MsgPay{Payer: f.admin.String(), Payee: shop.String(), Amount: amount, To: to})
}

// R2: a module's call and its escrow take effect together or not at all.
func TestModuleSendsThroughTheKeeper(t *testing.T) {
	f := newFixture(t)
	response := f.block(f.pay(5, "peer/echo"), f.pay(2*local.Funds, "peer/echo"), f.pay(5, "nowhere/echo"),
		f.pay(7, "peer/echo"))
	f.want(response, nil, nil, ferry.ErrInvalid, nil)
	var told []string
	for _, e := range response.Events {
		if strings.HasPrefix(e.Type, "ferry_") {
			told = append(told, e.Type+" "+strings.Fields(e.Attributes[2].Value)[0])
		}
	}
	if want := []string{
		ferry.EventSaved + " 1", ferry.EventRefused + " spendable", ferry.EventSaved + " 2",
	}; !slices.Equal(told, want) {
		t.Errorf("the events are %q, want %q", told, want)
	}
	if held := f.balance(payment.Escrow, payment.Denom); held != 12 {
		t.Errorf("the escrow holds %d coins, want 12", held)
	}
}

// A gateway may act as any service, but no account has signed its calls.
func TestAGatewayCannotSpendAnAccountsCoins(t *testing.T) {
	f := newFixture(t)
	theft, _ := json.Marshal(payment.Order{Amount: 5, Payer: f.admin.String(), Payee: shop.String()})
	var ops []txn.Op
	for _, service := range []string{payment.Name, "tester"} {
		op := ledgertest.Send("peer", "echo", "key", theft)
		op.Service = service
		ops = append(ops, op)
	}
	f.want(f.block(f.submit(f.batch(f.world.Gateway, ops...))), nil)
	if sealed := f.record(f.status().Height).GetStatements(); len(sealed) > 0 ||
		f.balance(f.admin, payment.Denom) != local.Funds {
		t.Errorf("the block made %d statements, and left the admin %d coins", len(sealed),
			f.balance(f.admin, payment.Denom))
	}
}

func TestOnlyAdaptersProposeKeysAndOnlyTheAuthorityChangesParams(t *testing.T) {
	f := newFixture(t)
	propose := func(key byte) []byte {
		return f.sign(ampleGas, &modulev1.MsgProposeKey{
			Sender: f.admin.String(), Key: bytes.Repeat([]byte{key}, 32), Seed: make([]byte, 32),
		})
	}
	update := func(change func(*modulev1.Params)) []byte {
		params := f.status().Params
		change(params)
		return f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})
	}
	f.want(f.block(propose(1), update(func(p *modulev1.Params) { p.Ledger = "other" }),
		update(func(p *modulev1.Params) { p.BlockSteps-- })),
		sdkerrors.ErrUnauthorized, ferry.ErrInvalid, ferry.ErrInvalid)
	f.want(f.block(update(func(p *modulev1.Params) { p.Adapters = []string{f.admin.String()} }), propose(1),
		propose(2)), nil, nil, ferry.ErrDuplicate)
	f.want(f.block(propose(3)), ferry.ErrDuplicate)

	// The same chain again, but with the shop as its authority.
	f.admin = shop
	f.newApp()
	f.admin = link.AddressOf(f.world.Genesis.Admin[:])
	f.initChain()
	f.want(f.block(update(func(*modulev1.Params) {})), sdkerrors.ErrUnauthorized)
}

// R19: an adapter that keeps its keys to itself is outlasted by another.
func TestAnAdapterReplacesAWorkingKeyOnceAMinute(t *testing.T) {
	f := newFixture(t)
	params := f.status().Params
	params.Adapters = append(params.Adapters, f.admin.String())
	f.want(f.block(f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})), nil)
	propose := func(key byte) []byte {
		view := broker.New(broker.Config{Ledger: f.world.Ledger}).View(f)
		return f.sign(ampleGas, &modulev1.MsgProposeKey{
			Sender: f.admin.String(), Key: bytes.Repeat([]byte{key}, 32), Seed: make([]byte, 32),
			Replaces: view.OwnKey().Number,
		})
	}
	f.want(f.block(propose(1)), nil)
	f.want(f.block(propose(2)), nil)
	f.want(f.block(propose(3)), ferry.ErrDuplicate)
	f.want(f.block(f.change(registry.Change{RetireKey: true})), nil)
	f.want(f.block(propose(3)), nil)
	f.want(f.block(propose(4)), ferry.ErrDuplicate)
	f.now, f.nonce = time.Now().Add(time.Minute), time.Minute
	f.want(f.block(propose(4)), nil)
}

// A chain that restarts from an export, at height 1, has the same ledger: its history, its cursor and its open call.
func TestExportAndImport(t *testing.T) {
	f := newFixture(t)
	first := f.peer.Call("tester", "1")
	f.want(f.block(f.submit(first), f.pay(5, "peer/echo")), nil, nil)
	height := f.status().Height
	before := f.record(height)
	var err error
	f.genesis, err = f.Modules.ExportGenesis(f.context(), f.Codec)
	must(t, err)

	f.newApp()
	f.initChain()
	if now := f.status().Height; now != height+2 || f.record(height).String() != before.String() {
		t.Fatalf("the ledger is at block %d, want %d, or block %d has changed", now, height+2, height)
	}
	f.want(f.block(f.submit(first), f.submit(f.peer.Call("tester", "2"))), ferry.ErrDuplicate, nil)
	f.peer.Block(f.delivery(1), f.delivery(2))
	if got := f.verdicts(); !slices.Equal(got, []contract.Reason{contract.Executed}) {
		t.Errorf("the verdicts after the import are %v", got)
	}
}

// A running chain joins by its authority's message, once.
func TestJoin(t *testing.T) {
	f := newFixture(t)
	var genesis modulev1.GenesisState
	f.Codec.MustUnmarshalJSON(f.genesis[ferry.ModuleName], &genesis)
	f.genesis[ferry.ModuleName] = ferry.AppModule{}.DefaultGenesis(f.Codec)
	f.newApp()
	f.initChain()
	if till := f.balance(payment.Till, payment.Denom); till != local.Funds {
		t.Errorf("before the chain joins, the till has %d coins", till)
	}
	delivery := f.peer.Call("tester", "call")
	join := func() []byte {
		return f.sign(ampleGas,
			&modulev1.MsgJoin{Authority: f.admin.String(), Params: genesis.Params, Registry: genesis.Registry})
	}
	f.want(f.block(f.submit(delivery), join(), join()), ferry.ErrNotJoined, nil, ferry.ErrInvalid)
	f.want(f.block(f.submit(delivery)), nil)
	if height, paid := f.status().Height, f.balance(shop, payment.Denom); height != 2 || paid != 1 {
		t.Errorf("the ledger is at block %d and the shop has %d coins, want 2 and 1", height, paid)
	}
}

func (f *fixture) batch(signer ed25519.PrivateKey, ops ...txn.Op) []byte {
	batch := txn.Batch{Session: ledgertest.NewSession(signer), Sequence: 1, Ops: ops}
	return batch.Sign(txn.Target{Network: f.world.Network, Ledger: f.world.Ledger}, signer)
}

func (f *fixture) change(c registry.Change) []byte {
	return f.submit(f.batch(f.world.Admin, txn.Op{Kind: txn.Admin, Body: c.Encode()}))
}

// R17, R22: the ledger's admin can neither stop the chain nor name other validators for it.
func TestWhatTheAdminCannotDo(t *testing.T) {
	f := newFixture(t)
	root, other := f.status().Root, local.Root(chainID, []ed25519.PublicKey{f.world.Genesis.Admin[:]}, time.Hour)
	upgrade := f.change(registry.Change{Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: 99}}})
	rotate := f.change(registry.Change{Rotate: &other})
	checked, err := f.CheckTx(&abci.RequestCheckTx{Tx: upgrade})
	if must(t, err); checked.Code != ferry.ErrInvalid.ABCICode() {
		t.Errorf("the mempool answers an upgrade that no build has with code %d", checked.Code)
	}
	if f.votesFor(rotate, upgrade) || !f.votesFor(rotate) {
		t.Error("a validator must vote against a block with that upgrade, and for one without it")
	}
	f.want(f.block(rotate), nil)
	if f.block(); !bytes.Equal(f.status().Root, root) {
		t.Error("the admin changed the trust root")
	}
}

// Gas grows with the steps, up to a limit that keeps any transaction within a block's.
func TestGasFollowsTheSteps(t *testing.T) {
	f := newFixture(t)
	params := f.status().Params
	params.TransactionStepGas = 50 * params.StepGas
	f.want(f.block(f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})), nil)
	used := func(steps int) (forSteps int64) {
		raw := f.batch(f.world.Gateway,
			slices.Repeat([]txn.Op{{Kind: txn.Cancel, Service: "echo", Key: "key"}}, steps)...)
		tx := f.submit(raw)
		response := f.block(tx)
		f.want(response, nil)
		return response.TxResults[0].GasUsed - int64(ferry.BytesGas(len(raw))) -
			int64(authtypes.DefaultTxSizeCostPerByte)*int64(len(tx))
	}
	used(1) // The first transaction of an account also stores its key.
	few, more, most := used(10), used(40), used(200)
	if step := int64(params.StepGas); (more-few+step/2)/step != 30 || (most-few+step/2)/step != 40 {
		t.Errorf("10, 40 and 200 steps took %d, %d and %d gas", few, more, most)
	}
}

// R20: anyone may bring an approved member's later record, once.
func TestMembersRecords(t *testing.T) {
	f := newFixture(t)
	record := func(number uint64, signer ed25519.PrivateKey) *member.Record {
		r := &member.Record{Network: f.world.Network, Name: "peer", Number: number}
		r.Sign(signer)
		return r
	}
	key := f.validators[0]
	bring := func(r *member.Record) []byte { return f.submit(r.Encode()) }
	approve := txn.Op{Kind: txn.Admin, Body: registry.Change{SetMember: record(1, key)}.Encode()}
	f.want(f.block(bring(record(2, key)), f.submit(f.batch(f.world.Admin, approve))), ferry.ErrInvalid, nil)
	f.want(f.block(bring(record(2, f.world.Gateway)), bring(record(2, key)), bring(record(2, key)),
		bring(record(3, key))),
		ferry.ErrInvalid, nil, ferry.ErrDuplicate, ferry.ErrGap)
	f.want(f.block(bring(record(2, key)), bring(record(3, key))), ferry.ErrDuplicate, nil)
}
