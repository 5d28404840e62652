// Package sites_test runs CometBFT ledgers of real processes that lose a site, all their disks, their keys or a peer.
package sites_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/miniotest"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/testkit/turn"
)

const bucketUser = "ferry"

func TestMain(m *testing.M) {
	// The processes that a test starts inherit these.
	if os.Getenv("AWS_ACCESS_KEY_ID") != bucketUser {
		_ = errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", bucketUser), os.Setenv("AWS_SECRET_ACCESS_KEY", rand.Text()),
			os.Unsetenv("AWS_SESSION_TOKEN"), os.Unsetenv("AWS_REGION"))
	}
	contracts := testnet.Troublesome()
	contracts["books"], contracts["papers"] = books(), papers()
	contracts["hangs"] = contract.Contract{Execute: func(contract.Context, contract.Call) ([]byte, error) { select {} }}
	testnet.Main(m, contracts)
}

// books counts each handler's runs, and refuses every seventh call.
func books() contract.Contract {
	count := func(ctx contract.Context, what string) error {
		runs, _ := strconv.Atoi(string(ctx.Get(what))) // There is none at first.
		ctx.Set(what, []byte(strconv.Itoa(runs+1)))
		return nil
	}
	return contract.Contract{
		Send: func(ctx contract.Context, _ contract.Call) error { return count(ctx, "sent") },
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Index%7 == 0 {
				return nil, errors.New("refused")
			}
			return []byte("done"), count(ctx, "executed")
		},
		Callback: func(ctx contract.Context, _ contract.Outcome) error { return count(ctx, "paid") },
		Rollback: func(ctx contract.Context, _ contract.Outcome) error { return count(ctx, "refunded") },
		Query:    func(state contract.Reader, what []byte) ([]byte, error) { return state.Get(string(what)), nil },
	}
}

// startMinIO runs a server with one bucket until the test ends, and returns the bucket's URL and a client.
func startMinIO(t *testing.T) (string, *minio.Client) {
	bucket, s3 := miniotest.Start(t, t.TempDir(), bucketUser, os.Getenv("AWS_SECRET_ACCESS_KEY"))
	return bucket + "/archive", s3
}

// world is port on four validators and a simulated bank, each with the service books.
type world struct {
	*testnet.Net
	// saved has port's keys as they were before its first start.
	saved string
}

func start(t *testing.T, change func(port *netfile.LedgerPlan), others ...netfile.LedgerPlan) *world {
	w := generate(t, change, others...)
	w.Start()
	return w
}

// generate is start with no process running.
func generate(t *testing.T, change func(port *netfile.LedgerPlan), others ...netfile.LedgerPlan) *world {
	turn.Wait(t, 12)
	books := [2]string{"books", "books"}
	port, bank := testnet.Ledger("port", books), testnet.Ledger("bank", books)
	port.Engine, port.BlockMS = netfile.Comet, 100
	change(&port)
	ctx, cancel := context.WithTimeout(context.Background(), *lifetime)
	w := &world{Net: &testnet.Net{Operator: testnet.New(t), Ctx: ctx}, saved: filepath.Join(t.TempDir(), "keys")}
	t.Cleanup(cancel)
	t.Cleanup(w.LogOnFailure)
	var err error
	w.Network, err = netfile.Generate(w.Layout,
		netfile.Plan{Name: "test", Ledgers: append([]netfile.LedgerPlan{port, bank}, others...), Relays: 2})
	w.Must(err)
	w.copy(w.Layout.Keys, w.saved)
	return w
}

func (w *world) copy(from, to string) {
	w.Helper()
	w.Must(exec.CommandContext(w.Ctx, "cp", "-a", from, to).Run())
}

// portProcesses lists its nodes and gateways.
func (w *world) portProcesses() []netfile.Process {
	return slices.DeleteFunc(w.Network.Processes(), func(p netfile.Process) bool {
		return !strings.HasPrefix(p.Name, "port.")
	})
}

// kill ends processes all at once.
func (w *world) kill(processes []netfile.Process) {
	var killing sync.WaitGroup
	for _, p := range processes {
		killing.Go(w.Process(p.Name).Kill)
	}
	killing.Wait()
}

func (w *world) destroy(keepMachines bool) { w.lose(w.portProcesses(), keepMachines) }

// lose kills processes and deletes their data. Unless the machines are kept, their memory, watermarks and decryption
// keys go too, and the keys come from the backup.
func (w *world) lose(processes []netfile.Process, keepMachines bool) {
	w.Helper()
	w.kill(processes)
	for _, p := range processes {
		w.Must(os.RemoveAll(w.Layout.NodeData(p.Name)))
		if keepMachines {
			continue
		}
		w.forget(p)
		w.Must(errors.Join(os.RemoveAll(w.Layout.ProcessKeys(p.Name)), os.RemoveAll(w.Layout.AnchorFile("port"))))
		w.copy(netfile.Layout{Keys: w.saved}.ProcessKeys(p.Name), w.Layout.ProcessKeys(p.Name))
	}
}

// forget does to a node what a boot of its machine does.
func (w *world) forget(p netfile.Process) {
	for _, path := range testnet.Traces(p.Key) {
		w.Must(os.Remove(path))
	}
}

// height returns the height of port's first node, which reports none before it has a state.
func (w *world) height() uint64 {
	const metric = "ferry_ledger_height"
	if !strings.Contains(string(w.Telemetry("port.node0", "/metrics")), "\n"+metric+" ") {
		return 0
	}
	return uint64(w.Metric("port.node0", metric))
}
