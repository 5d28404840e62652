package ferry_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"testing"
	"time"

	"cosmossdk.io/log/v2"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	clienttx "github.com/cosmos/cosmos-sdk/client/tx"
	sdked25519 "github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	"github.com/cosmos/gogoproto/proto"
	protov2 "google.golang.org/protobuf/proto"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/app"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/adapter/adaptertest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	chainID = "test"
	// The admin's account comes after the till's.
	adminAccount = 1
	fee          = 1000
	ampleGas     = 10_000_000
)

var shop = local.Shop

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture drives the example app block by block, with no consensus. Its peer is a broker in memory.
type fixture struct {
	*testing.T
	*app.App
	world      *ledgertest.World
	peer       *ledgertest.Peer
	validators []ed25519.PrivateKey
	admin      sdk.AccAddress
	genesis    map[string]json.RawMessage
	nonce      time.Duration
	chainID    string
	// db holds the chain's state, and now is the time of its blocks if it is set.
	db  dbm.DB
	now time.Time
}

// newFixture has four validators, and a service "tester" whose Execute does what the call's payload says.
func newFixture(t *testing.T) *fixture { return fixtureOf(t, ledgertest.NewWorld("peer")) }

func fixtureOf(t *testing.T, world *ledgertest.World) *fixture {
	f := &fixture{T: t, world: world, chainID: chainID}
	f.admin = link.AddressOf(f.world.Genesis.Admin[:])
	var keys []ed25519.PublicKey
	for range 4 {
		f.validators = append(f.validators, identity.NewKey())
		keys = append(keys, f.validators[len(keys)].Public().(ed25519.PublicKey))
	}
	spec := adaptertest.SpecOf(f.world.Spec)
	spec.Interval, spec.Genesis.Root = time.Second, local.Root(chainID, keys, local.DefaultUnbonding)
	spec.Genesis.Services = append(spec.Genesis.Services,
		registry.Service{Name: "tester", Contract: "tester", Callers: []string{"*"}},
		registry.Service{Name: payment.Name, Contract: payment.Name})
	f.peer = f.world.NewPeer(t, "peer", spec.Genesis.Root)
	f.newApp()
	document, err := local.Genesis(f.App, spec, []chain.Node{{Key: keys[0]}}, local.DefaultUnbonding)
	must(t, err)
	must(t, json.Unmarshal(document.AppState, &f.genesis))
	f.initChain()
	return f
}

func (f *fixture) newApp() {
	db, err := dbm.NewDB("app", dbm.GoLevelDBBackend, f.TempDir())
	must(f.T, err)
	f.Cleanup(func() { _ = db.Close() })
	f.db = db
	f.restart(f.world.Contracts, f.execute)
}

// restart opens the chain's state with another build, which has no tester if execute is nil.
func (f *fixture) restart(
	contracts map[string]contract.Contract, execute func(sdk.Context, contract.Call) ([]byte, error),
	options ...func(*baseapp.BaseApp),
) {
	var err error
	f.App, err = app.New(app.Config{Authority: f.admin, Contracts: contracts}, log.NewNopLogger(), f.db,
		append(options, baseapp.SetChainID(f.chainID))...)
	must(f.T, err)
	if execute != nil {
		f.Ferry.Register("tester", ferry.Handlers{Execute: execute})
	}
}

// execute pays the shop a coin, whatever it does next.
func (f *fixture) execute(ctx sdk.Context, call contract.Call) ([]byte, error) {
	must(f.T, f.Bank.SendCoins(ctx, payment.Till, shop, sdk.NewCoins(sdk.NewInt64Coin(payment.Denom, 1))))
	switch string(call.Payload) {
	case "refuse":
		return nil, context.Canceled
	case "panic":
		panic("as asked")
	case "oversize":
		return make([]byte, 1<<20), nil
	case "hide":
		defer func() { _ = recover() }()
		fallthrough
	case "spin":
		for {
			f.Bank.GetBalance(ctx, shop, payment.Denom)
		}
	}
	return nil, nil
}

func (f *fixture) initChain() {
	state, err := json.Marshal(f.genesis)
	must(f.T, err)
	params := cmttypes.DefaultConsensusParams().ToProto()
	params.Block.MaxGas = -1
	_, err = f.InitChain(&abci.RequestInitChain{
		ChainId: f.chainID, Time: time.Now(), AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params,
	})
	must(f.T, err)
	f.block()
	f.block()
}

// sign makes a transaction of the admin's.
func (f *fixture) sign(gas uint64, msg sdk.Msg) []byte {
	builder, key, mode := f.TxConfig.NewTxBuilder(), &sdked25519.PrivKey{Key: f.world.Admin},
		signing.SignMode_SIGN_MODE_DIRECT
	must(f.T, builder.SetMsgs(msg))
	f.nonce += time.Millisecond
	builder.SetUnordered(true)
	builder.SetTimeoutTimestamp(time.Now().Add(time.Minute + f.nonce))
	builder.SetGasLimit(gas)
	builder.SetFeeAmount(sdk.NewCoins(sdk.NewInt64Coin(sdk.DefaultBondDenom, fee)))
	must(f.T, builder.SetSignatures(signing.SignatureV2{
		PubKey: key.PubKey(), Data: &signing.SingleSignatureData{SignMode: mode},
	}))
	signer := authsigning.SignerData{ChainID: f.chainID, AccountNumber: adminAccount, PubKey: key.PubKey()}
	signature, err := clienttx.SignWithPrivKey(f.Context(), mode, signer, builder, key, f.TxConfig, 0)
	must(f.T, err)
	must(f.T, builder.SetSignatures(signature))
	encoded, err := f.TxConfig.TxEncoder()(builder.GetTx())
	must(f.T, err)
	return encoded
}

func (f *fixture) submit(raw []byte) []byte {
	return f.sign(ampleGas, &modulev1.MsgSubmit{Sender: f.admin.String(), Transaction: raw})
}

// block runs transactions that no mempool has checked.
func (f *fixture) block(txs ...[]byte) *abci.ResponseFinalizeBlock {
	response, err := f.FinalizeBlock(&abci.RequestFinalizeBlock{
		Height: f.LastBlockHeight() + 1, Time: cmp.Or(f.now, time.Now()), Txs: txs,
	})
	must(f.T, err)
	_, err = f.Commit()
	must(f.T, err)
	return response
}

func (f *fixture) votesFor(txs ...[]byte) bool {
	vote, err := f.ProcessProposal(&abci.RequestProcessProposal{
		Height: f.LastBlockHeight() + 1, Time: time.Now(), Txs: txs,
	})
	must(f.T, err)
	return vote.IsAccepted()
}

// want checks each transaction's code, where nil is success.
func (f *fixture) want(response *abci.ResponseFinalizeBlock, errs ...interface{ ABCICode() uint32 }) {
	f.Helper()
	for i, result := range response.TxResults {
		if errs[i] == nil && result.Code != 0 || errs[i] != nil && result.Code != errs[i].ABCICode() {
			f.Fatalf("transaction %d ended with code %d and %q, want %v", i, result.Code, result.Log, errs[i])
		}
	}
}

func (f *fixture) context() sdk.Context {
	ctx, err := f.CreateQueryContext(0, false)
	must(f.T, err)
	return ctx
}

func (f *fixture) balance(account sdk.AccAddress, denom string) int64 {
	return f.Bank.GetBalance(f.context(), account, denom).Amount.Int64()
}

func (f *fixture) ask(method string, request, response proto.Message) {
	f.Helper()
	encoded, err := proto.Marshal(request)
	must(f.T, err)
	answer, err := f.Query(f.Context(), &abci.RequestQuery{Path: "/ferry.module.v1.Query/" + method, Data: encoded})
	if must(f.T, err); answer.Code != 0 {
		f.Fatal(answer.Log)
	}
	must(f.T, proto.Unmarshal(answer.Value, response))
}

func (f *fixture) status() (status modulev1.StatusResponse) {
	f.ask("Status", &modulev1.StatusRequest{}, &status)
	return status
}

func (f *fixture) record(height uint64) *chain.Block {
	var kept modulev1.RecordResponse
	f.ask("Record", &modulev1.RecordRequest{Height: height}, &kept)
	block := new(chain.Block)
	must(f.T, protov2.Unmarshal(kept.Block.Record, block))
	return block
}
