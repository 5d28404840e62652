package notary

import (
	"crypto/ed25519"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/chain/chaintest"
)

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // documented never to fail
	return key
}

func TestConformance(t *testing.T) {
	chaintest.Run(t, chaintest.Engine{
		Verifiers: map[string]chain.Verifier{Kind: Verifier{}},
		Start: func(t *testing.T, spec chain.Spec) chaintest.Ledger {
			ledger, err := Start(t.Context(), spec, newKey())
			if err != nil {
				t.Fatal(err)
			}
			return chaintest.Ledger{
				Nodes:    []chain.Chain{ledger, ledger}, // Two adapters serve it.
				NextRoot: func() broker.TrustRoot { return ledger.AddKey(newKey()) },
				Restart:  func() {}, // Memory is all that it has, so only the adapters restart.
			}
		},
	})
}
