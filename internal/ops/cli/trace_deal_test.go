package cli_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestATokensTraceOfADealHasItsTimes(t *testing.T) {
	o := testnet.Running(t, "--ledgers", "port,customs,bank")
	o.Eventually("deal bank/echo port/echo a customs/echo b --key sale", "executed")
	o.Expect("trace sale --from bank/echo --token-file "+o.Layout.Token("bank", "app"), 0, "saved on bank +0.000s")
}
