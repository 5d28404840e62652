package cli_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func awaitReadiness(o *testnet.Operator, process string, want int) {
	o.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		response, err := http.Get("http://" + o.Group.Process(process).Telemetry() + "/readyz")
		o.Must(err)
		if o.Must(response.Body.Close()); response.StatusCode == want {
			return
		}
		if time.Now().After(deadline) {
			o.Fatalf("/readyz of %s stays %s", process, response.Status)
		}
	}
}

func TestARelayWithNoRouteInReachIsNotReady(t *testing.T) {
	o := testnet.Running(t, "--ledgers", "port,customs,bank")
	o.Stop("bank.node0")
	o.Expect("call port/echo customs/echo", 0, "executed")
	awaitReadiness(o, "relay-0", http.StatusOK)
	o.Stop("customs.node0")
	awaitReadiness(o, "relay-0", http.StatusServiceUnavailable)
	o.Start()
	awaitReadiness(o, "relay-0", http.StatusOK)
}

func TestDoctorNamesAGatewayThatRunsButCannotServe(t *testing.T) {
	o := testnet.Running(t)
	o.Stop("port.gateway0")
	astray, file := o.Network(), filepath.Join(t.TempDir(), "network.toml")
	astray.Ledgers[0].Nodes[0].Address = spareAddress(o)
	o.Must(astray.Write(file))
	gateway := o.Command(t.Context(), "gateway", "port.gateway0", "--network", file)
	o.Must(gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	o.Eventually("doctor", "not serving: port.gateway0", "it runs, but cannot reach its ledger")
}

func TestAProcessUnderNohupOutlivesItsTerminal(t *testing.T) {
	o := testnet.Running(t)
	o.Stop("relay-0")
	relay := o.Command(t.Context(), "relay", "relay-0")
	nohup, err := exec.LookPath("nohup")
	o.Must(err)
	relay.Path, relay.Args = nohup, append([]string{"nohup"}, relay.Args...)
	o.Must(relay.Start())
	o.Expect("call port/echo customs/echo", 0, "executed")
	o.Must(relay.Process.Signal(syscall.SIGHUP))
	o.Expect("call port/echo customs/echo", 0, "executed")
	o.Must(relay.Process.Signal(syscall.SIGTERM))
	o.Must(relay.Wait())
}

func TestARefusalToStartNamesItsRemedy(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK("init", "--relays", "1")
	o.Expect("--version", 0, "ferry ")
	o.Expect("gateway port --certificate none", 2, "next: see `ferry gateway --help`")
	o.Expect("gateway port --certificate none --certificate-key none", 1, "next: ", "--certificate-key")
	o.Expect("relay relay-0 --cpuprofile "+o.Layout.Keys, 1, "next: give --cpuprofile")
	o.Must(os.WriteFile(filepath.Join(o.Layout.Keys, "console.token"), nil, 0o600))
	o.Expect("console", 1, "console.token is empty", "next: delete that file")
	o.Must(os.WriteFile(o.Layout.AdminKey("port"), nil, 0o600))
	o.Expect("up", 1, "admin key of ledger port", "from its backup")
	o.Must(os.WriteFile(o.Layout.File, []byte("torn"), 0o600))
	o.Expect("relay relay-0", 1, "network.toml", "next: correct the file")
}
