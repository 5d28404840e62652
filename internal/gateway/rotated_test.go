package gateway_test

import (
	"encoding/json"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestR14ANewCallsProofNeedsNothingFromTheArchive(t *testing.T) {
	t.Parallel()
	plan := archivingPort(t)
	n := testnet.Start(t, plan, testnet.Ledger("bank"))
	port, app := n.Network.Ledger("port"), n.Client("port")
	successor, err := n.Layout.NewValidator(port, 0)
	n.Must(err)
	root := n.Network.TrustRoot(port, []identity.PublicKey{successor})
	n.Admin("port", registry.Change{Rotate: &root})
	loseFirstBlocks(n, app, plan.Archive)

	_, err = app.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: "new", Payload: []byte("hello")})
	n.Must(err)
	encoded, err := app.Prove(n.Ctx, "echo", "new")
	n.Must(err)
	var exported proof.Proof
	n.Must(json.Unmarshal(encoded, &exported))
	first := proof.Trust{Network: n.Network.Name, Ledger: "port", Root: port.GenesisRoot()}
	proven, err := proof.Verify(attest.NewVerifiers(), first, &exported)
	if n.Must(err); string(proven.Result) != "hello" || !proven.Root.Equal(root) {
		t.Errorf("the proof shows %+v", proven)
	}
}
