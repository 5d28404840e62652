package cli_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

func registryAt(o *testnet.Operator, ledger string) *registry.Registry {
	shown := new(registry.Registry)
	o.Decode(o.OK("admin", "show", ledger, "--json"), shown)
	return shown
}

// R15: bank's admin edits its terms in the network file, long after the genesis.
func TestNoEditOfTermsHasANewcomerSendMoreThanIsAccepted(t *testing.T) {
	for name, payloadBytes := range map[string]int{"raised and endorsed": 128 << 10, "lowered and approved": 8 << 10} {
		t.Run(name, func(t *testing.T) {
			port, bank := founded(t, func(part *netfile.Network) { part.Ledgers[0].Terms.PayloadBytes = 16 << 10 })
			port.Start()
			bank.Start()
			bank.Expect("member accept bank --endorsers port --need 1", 0)
			network := bank.Network().Written()
			network.Ledger("bank").Terms.PayloadBytes = uint64(payloadBytes)
			bank.Must(network.Write(bank.Layout.File))
			endorsed := strings.HasSuffix(name, "endorsed")
			if endorsed {
				bank.Expect("member publish bank", 0)
				port.Eventually("member list", "bank active 1")
			}
			customs, approve := joined(t, "customs", rollOf(port), testnet.Quick...)
			if port.Expect(approve, 0); endorsed {
				port.Expect("member endorse port customs", 0)
			} else {
				bank.Expect(approve, 0)
			}
			bank.Eventually("admin show bank", "customs")
			sends := registryAt(customs, "customs").Peer("bank").Send.PayloadBytes
			if accepts := registryAt(bank, "bank").Peer("customs").Accept.PayloadBytes; sends > accepts {
				t.Errorf("customs sends payloads of %d bytes, and is frozen for any over %d", sends, accepts)
			}
		})
	}
}
