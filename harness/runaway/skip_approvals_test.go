package runaway_test

import (
	"fmt"
	"os"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// R23, G1: each admin has a directory of their own.
func TestASkipNeedsAsManyAdminsAsAChange(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		file, err := os.ReadFile(o.Layout.File)
		o.Must(err)
		var admins []*testnet.Operator
		for _, name := range []string{"second", "third"} {
			own := testnet.New(o.TB)
			o.Must(os.WriteFile(own.Layout.File, file, 0o600))
			key, err := identity.CreateKey(own.Layout.AdminKey("customs"))
			o.Must(err)
			o.Expect(fmt.Sprintf("admin key add customs %s %s --role admin", name, key), 0)
			admins = append(admins, own)
		}
		o.Expect("admin key require customs 2", 0)
		send(o, "hang")
		command := printedOrder.FindStringSubmatch(awaitStuck(o, "Execute port/echo customs/desk 2`"))[1]
		for range 2 {
			admins[0].RunsOut(command+" --wait 3s", "not skipped")
		}
		admins[1].Expect(command, 0, "skipped")
		o.Expect("admin log customs", 0, "second", "third", "skip Execute")
		admins[0].Expect(command, 0, "skipped")
		o.Eventually("trace behind", "executed")
	})
}
