package sites_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// The new node's key is the only one at hand, and it joined in the middle of a span. Blocks are slow, so that the
// test would run out of patience before that span is archived.
func TestAMembersArchiveIsPrivateAndALaterNodeCanRestoreFromIt(t *testing.T) {
	t.Parallel()
	o, later, archive := testnet.New(t), testnet.New(t), filepath.Join(t.TempDir(), "private")
	t.Cleanup(o.LogOnFailure)
	o.Expect("member init port --off-site --engine sim --archive "+archive, 2, "only a CometBFT ledger")
	o.OK("member", "init", "port", "--off-site", "--archive", archive, "--block-ms", "1500", "--relays", "1")
	o.OK(append([]string{"member", "init", "bank", "--relays", "0"}, testnet.Quick...)...)
	public := filepath.Join(o.Layout.Dir, "port.member.toml")
	o.OK("member", "assemble", public, filepath.Join(o.Layout.Dir, "bank.member.toml"))
	for _, path := range []string{public, o.Layout.File} {
		text, err := os.ReadFile(path)
		if o.Must(err); strings.Contains(string(text), archive) || strings.Contains(string(text), "off_site") {
			t.Fatalf("%s tells of the archive:\n%s", path, text)
		}
	}
	o.Start()
	o.Eventually("call port/echo bank/echo --key early", "executed")

	fetch := func() {
		listed := strings.Fields(o.OK("member", "list", "port"))
		later.OK("member", "fetch", o.Network().Ledger("port").Nodes[0].Address, listed[len(listed)-1])
	}
	fetch()
	key := strings.TrimSpace(later.OK("member", "key", "port.node4", "--node"))
	o.OK("admin", "node", "add", "port", "port.node4", ports.Reserve(t), "--consensus", ports.Reserve(t), "--key", key)
	fetch()
	later.Start("port.node4")
	later.Succeeds("calls port/echo --from archive", "early")

	o.Stop(portNodes...)
	later.Stop("port.node4")
	later.Must(os.RemoveAll(later.Layout.Data))
	later.Expect("restore port", 0, "Restored port")
}
