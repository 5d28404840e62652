package postgres_test

import (
	"crypto/rand"
	"os"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/miniotest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// B6: the ledger then denies no key of the app's, and the connector looks up its rows until its check is over.
func TestRowsLeaveAfterAPowerCutWhileAnotherMemberIsDown(t *testing.T) {
	password := rand.Text()
	t.Setenv("AWS_ACCESS_KEY_ID", "south")
	t.Setenv("AWS_SECRET_ACCESS_KEY", password)
	bucket, _ := miniotest.Start(t, t.TempDir(), "south", password)
	south := ledger("south")
	south.Engine, south.BlockMS, south.Archive, south.OffSite = netfile.Comet, 100, bucket+"/archive", true
	b := open(testnet.Start(t, ledger("north"), south, ledger("east")), "south")
	connector := b.connect()
	b.exec(insert("before"))
	b.becomes("SELECT outcome FROM ferry.calls", "executed")
	b.Until("the archive has a checkpoint", func() bool {
		b.OK("call", "south/echo", "north/echo")
		return b.Metric("south.node0", "ferry_offsite_checkpoint_height") > 0
	})
	connector.Kill()
	b.Stop("east.node0")
	for _, p := range b.Network.Processes() {
		if p.Ledger != nil && p.Ledger.Name == "south" {
			b.Process(p.Name).Kill()
			for _, path := range testnet.Traces(p.Key) {
				b.Must(os.Remove(path))
			}
		}
	}
	b.exec(insert("after"))
	b.Start("south.gateway0", "south.node0", "south.node1", "south.node2", "south.node3")
	b.Eventually("call south/echo east/echo --wait 1s", "east has not answered since this ledger's cold start")
	b.connect()
	b.becomes("SELECT outcome FROM ferry.calls WHERE key = 'after'", "executed")
}
