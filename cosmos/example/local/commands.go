package local

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"

	"tidewater.example/ferry/node"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/api/paymentv1"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/link"
)

// PayGas is more than a MsgPay takes.
const PayGas = 50_000

// Shop is the payee of the example's payments. Nobody has its key.
var Shop = sdk.AccAddress("the example's shop..")

// Commands returns `example`, `pay` and `coins`.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		{
			Use: "example", Short: "Run the example chain beside a simulated and a CometBFT ledger, until Ctrl-C",
			GroupID: node.GroupRun, Args: node.Arguments(0, 0), RunE: runExample,
		},
		adapter.OnLedger(&cobra.Command{
			Use:     "pay LEDGER TO AMOUNT",
			Short:   "Pay the shop from the admin's account, if a call to the service TO is executed",
			Example: "  ferry-cosmos pay bank customs/echo 25", GroupID: node.GroupInspect, Args: node.Arguments(3, 3),
		}, pay),
		adapter.OnLedger(&cobra.Command{
			Use: "coins LEDGER", Short: "Show who holds the example chain's coins", GroupID: node.GroupInspect,
			Args: node.Arguments(1, 1),
		}, showCoins),
	}
}

// runExample makes the network unless the directory has one, and is then `up`.
func runExample(command *cobra.Command, _ []string) error {
	echo := node.Service{Name: "echo", Contract: broker.Echo, Callers: []string{"*"}}
	pay := node.Service{Name: payment.Name, Contract: payment.Name, Callers: []string{"port/echo", "customs/echo"}}
	err := node.Init(command, "example", 2, []node.NewLedger{
		{Name: "bank", Engine: adapter.Name, BlockMS: 500, Services: []node.Service{echo, pay}},
		{Name: "port", Engine: "sim", BlockMS: 500, Services: []node.Service{echo}},
		{Name: "customs", Engine: "comet", BlockMS: 500, Services: []node.Service{echo}},
	}, Engine())
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	up, _, err := command.Root().Find([]string{"up"})
	if err != nil {
		return err
	}
	return up.RunE(command, nil)
}

// Account returns the account of a key, which pays what the example's nodes ask.
func Account(ctx context.Context, node *link.Node, key ed25519.PrivateKey) (*link.Account, error) {
	price, err := sdk.ParseDecCoins(GasPrice)
	if err != nil {
		return nil, err
	}
	return node.Account(ctx, key, price)
}

func pay(ctx context.Context, s adapter.Session, args []string) error {
	amount, err := strconv.ParseUint(args[1], 10, 63)
	if err != nil || amount == 0 {
		return fmt.Errorf("the amount %q is not a positive whole number", args[1])
	}
	key, err := s.Ledger.AdminKey()
	if err != nil {
		return err
	}
	account, err := Account(ctx, s.Node, key)
	if err != nil {
		return err
	}
	msg := &paymentv1.MsgPay{
		Payer: account.Address, Payee: Shop.String(), Amount: amount, To: args[0], Recipient: Shop.String(),
	}
	// The mempool takes a transaction without running its messages, so a mistake would show nowhere else.
	if err := account.Simulate(ctx, msg); err != nil {
		return err
	}
	hash, err := account.Send(ctx, PayGas, msg)
	if err != nil {
		return err
	}
	return node.Print(s.Command, map[string]string{"transaction": hash}, func(w io.Writer) {
		fmt.Fprintf(w, "Sent transaction %s. `ferry-cosmos coins %s` shows where its coins are.\n", hash,
			s.Ledger.Ledger)
	})
}

// Coins returns an account's balance of the payment module's coin.
func Coins(ctx context.Context, node *link.Node, account sdk.AccAddress) (int64, error) {
	request := &banktypes.QueryBalanceRequest{Address: account.String(), Denom: payment.Denom}
	response, err := banktypes.NewQueryClient(node.GRPC).Balance(ctx, request)
	if err != nil {
		return 0, err
	}
	return response.Balance.Amount.Int64(), nil
}

func showCoins(ctx context.Context, s adapter.Session, _ []string) (err error) {
	names := []string{"admin", "escrow", "shop", "till"}
	held := map[string]int64{}
	admin := link.AddressOf(s.Ledger.Genesis.Admin[:])
	for i, account := range []sdk.AccAddress{admin, payment.Escrow, Shop, payment.Till} {
		if held[names[i]], err = Coins(ctx, s.Node, account); err != nil {
			return err
		}
	}
	return node.Print(s.Command, held, func(w io.Writer) {
		for _, name := range names {
			fmt.Fprintf(w, "%s\t%d\n", name, held[name])
		}
	})
}
