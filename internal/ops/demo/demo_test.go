package demo

import (
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/examples/trade"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/cli"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/turn"
)

const forgetRefunds = "FERRY_TEST_FORGET_REFUNDS"

func TestMain(m *testing.M) {
	if launch.IsChild() {
		contracts := trade.Contracts()
		if bank := contracts["bank"]; os.Getenv(forgetRefunds) != "" {
			bank.Rollback = func(contract.Context, contract.Outcome) error { return nil }
			contracts["bank"] = bank
		}
		cli.Main(cli.Options{Contracts: contracts})
	}
	os.Exit(m.Run())
}

func TestDemo(t *testing.T) {
	turn.Wait(t, 8)
	if steps, err := run(t.Context(), netfile.In(t.TempDir()), t.Output()); err != nil || len(steps) != 8 {
		t.Errorf("%d steps: %v", len(steps), err)
	}
}

func TestDemoNoticesAMissingRefund(t *testing.T) {
	turn.Wait(t, 8)
	t.Setenv(forgetRefunds, "1")
	if _, err := run(t.Context(), netfile.In(t.TempDir()), t.Output()); err == nil ||
		!strings.Contains(err.Error(), "in escrow 250") {
		t.Errorf("got %v", err)
	}
}
