package cli_test

import (
	"net/http"
	"os"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// The node goes on answering, and no delivery waits. It cannot sign its block while the archive is away.
func TestALedgerWithWorkAndNoBlocksFailsReadinessAndDoctor(t *testing.T) {
	t.Parallel()
	o, archive := testnet.New(t), t.TempDir()
	o.OK("init", "--engine", "comet", "--validators", "1", "--block-ms", "100")
	network := o.Network()
	network.Ledger("port").Archive, network.Ledger("port").OffSite = archive, true
	o.Must(network.Write(o.Layout.File))
	o.Start("port.node0", "customs.node0", "port.gateway0")
	o.Eventually("call port/echo customs/echo --detach --key first", "index 1")

	o.Must(os.Rename(archive, archive+".away"))
	o.Expect("call port/echo customs/echo --detach --key held --wait 10s", 1)
	awaitReadiness(o, "port.node0", http.StatusServiceUnavailable)
	o.Eventually("doctor", "halted ledger: port")
	o.Must(os.Rename(archive+".away", archive))
	awaitReadiness(o, "port.node0", http.StatusOK)
}
