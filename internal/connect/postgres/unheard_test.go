package postgres_test

import (
	"crypto/rand"
	"os"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/miniotest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// afterAPowerCut has a ledger that denies no key of the app's, since east has been down from before its last boot. No
// connector runs.
func afterAPowerCut(t *testing.T) *bank {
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
	b.Start("south.gateway0", "south.node0", "south.node1", "south.node2", "south.node3")
	b.Eventually("call south/echo east/echo --wait 1s", "east has not answered since this ledger's cold start")
	return b
}

// B6. The stories share one network, which is slow to start.
func TestRowsLeaveAfterAPowerCutWhileAnotherMemberIsDown(t *testing.T) {
	b := afterAPowerCut(t)
	b.exec(insert("after"))
	b.connect()
	b.becomes("SELECT outcome FROM ferry.calls WHERE key = 'after'", "executed")

	b.exec(insert("cancelled") + "; UPDATE ferry.calls SET cancel = true WHERE key = 'cancelled';" + insert("next") +
		"; INSERT INTO ferry.calls (key, destination) VALUES ('refused', 'nowhere/bank')")
	b.becomes("SELECT key, outcome FROM ferry.calls WHERE key > 'c' ORDER BY key",
		"cancelled not_saved, next executed, refused not_saved")
}

// One row is unsent behind another whose answer is lost, and two more are for the member that is down.
func TestAReplayEndsBesideUnsentRowsWhileAnotherMemberIsUnheard(t *testing.T) {
	b := afterAPowerCut(t)
	b.exec("INSERT INTO bank.accounts VALUES ('bob', 0);" + insert("saved") + `;
		INSERT INTO ferry.calls (key, destination) VALUES ('e1', 'east/bank'), ('e2', 'east/bank');
		UPDATE ferry.calls SET cancel = true WHERE key = 'e1'`)
	backup := b.server.Backup()
	connector := b.connect()
	b.send(payment(0, "bob", 1))("executed")
	b.becomes("SELECT outcome FROM ferry.calls WHERE key = 'saved'", "executed")
	connector.Kill()
	b.fallBack(backup)
	b.exec(insert("unsent"))
	b.connect()
	b.becomes("SELECT outcome FROM ferry.calls WHERE key IN ('saved', 'unsent')", "executed, executed")
	b.send(payment(0, "bob", 1))("executed")
	b.becomes(accounts, "bob 2 0")
}
