package console_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestItFollowsTheNetworkFileAndTheAdminKey(t *testing.T) {
	o := testnet.Running(t)
	page := browse(o, serve(o))
	page.shows("findings", "None seen.")

	o.OK("admin", "relay", "add", "relay-1")
	page.shows("relays", "relay-1 not connected")
	o.Start()
	page.shows("relays", "relay-1 connected")

	o.OK("admin", "rekey", "port")
	o.OK("call", "port/echo", "customs/echo", "--key", "rekeyed")
	page.trace("rekeyed")
	page.shows("traces", "executed")
	page.shows("findings", "None seen.")

	good, err := os.ReadFile(o.Layout.File)
	o.Must(err)
	o.Must(os.WriteFile(o.Layout.File, []byte("not TOML"), 0o600))
	page.shows("notice", "Going on with the former network file", "network.toml")
	page.shows("totals", "2 of 2")
	o.Must(os.WriteFile(o.Layout.File, good, 0o600))
	page.awaits("!" + has("notice", "Going on"))
}

// The console has a copy of the network file to itself, so no process keeps members' records for it.
func TestItLearnsOfAMemberThatJoins(t *testing.T) {
	t.Parallel()
	port, bank := testnet.New(t), testnet.New(t)
	port.OK(slices.Concat([]string{"member", "init", "port", "--relays", "1"}, testnet.Quick)...)
	port.OK("member", "assemble", port.Layout.Dir+"/port.member.toml")
	port.Start()
	file, err := os.ReadFile(port.Layout.File)
	port.Must(err)
	own := t.TempDir() + "/network.toml"
	port.Must(os.WriteFile(own, file, 0o600))
	page := browse(port, serve(port, "--network", own))
	page.shows("totals", "1 of 1")

	var roll struct{ Address, Fingerprint string }
	port.Decode(port.OK("member", "list", "--json"), &roll)
	joined := bank.OK(slices.Concat([]string{"member", "join", "bank", roll.Address, roll.Fingerprint, "--relays", "1"},
		testnet.Quick)...)
	bank.Start()
	port.OK(strings.Fields(regexp.MustCompile(`member approve \S+ [0-9a-f-]+`).FindString(joined))...)
	page.shows("totals", "2 of 2")
	page.shows("relays", "bank.relay-0 connected")
}
