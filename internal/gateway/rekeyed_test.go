package gateway_test

import (
	"os"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// A new key's announcement has every rotation, and the first is in a block that has left the node.
func TestR19ANewEncryptionKeyNeedsNothingFromTheArchive(t *testing.T) {
	t.Parallel()
	plan := archivingPort(t)
	n := testnet.Start(t, plan, testnet.Ledger("bank"))
	app := n.Client("port")
	n.OK("admin", "rotate", "port")
	loseFirstBlocks(n, app, plan.Archive)
	n.Must(os.Rename(plan.Archive, plan.Archive+".down"))

	n.Eventually("admin reencrypt port", "final at height")
	_, err := app.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: "new"})
	n.Must(err)
}
