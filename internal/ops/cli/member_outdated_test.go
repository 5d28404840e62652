package cli_test

import (
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestAnEndorsementDoesNotOutliveWhatItVouchesFor(t *testing.T) {
	for name, outdate := range map[string]func(port, mint *testnet.Operator){
		"new key": func(port, mint *testnet.Operator) {
			port.Expect(approveIn(mint.OK("member", "publish", "mint", "--new-key"))+" --replace-key", 0)
		},
		"retirement": func(port, mint *testnet.Operator) {
			mint.Expect("member retire mint", 1, "still endorsed by port", "--withdraw")
			port.Expect("member endorse port mint --withdraw", 0)
			mint.Expect("member retire mint", 0)
		},
		"settlement": func(port, mint *testnet.Operator) {
			file := filepath.Join(port.TempDir(), "settlement.json")
			mint.Must(mint.Group.Stop())
			port.OK("admin", "peer", "suspend", "port", "mint")
			port.OK("admin", "settlement", "draft", "port", "mint", file)
			mint.OK("admin", "settlement", "sign", "mint", file, "--no-archive")
			port.OK("admin", "settlement", "apply", "port", file)
		},
	} {
		t.Run(name, func(t *testing.T) {
			port, bank := twoMembers(t)
			mint, approve := joined(t, "mint", rollOf(port), testnet.Quick...)
			port.Expect(approve, 0)
			port.Expect("member endorse port mint", 0)
			outdate(port, mint)
			port.Expect("member list", 0, "port active 2")
			bank.Eventually("member list", "port active 2")
			bank.Expect("member accept bank --endorsers port --need 1", 0)
			bank.Expect("call bank/echo mint/echo --detach", 1)
		})
	}
}
