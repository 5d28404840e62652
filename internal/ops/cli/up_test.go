package cli_test

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, testnet.Troublesome()) }

type upped struct {
	Name, Metrics string
	Pid           int
}

// up runs `ferry up` until the returned function interrupts it.
func up(o *testnet.Operator, flags ...string) (processes []upped, interrupt func()) {
	o.Helper()
	cmd := o.Command(o.Context(), append([]string{"up", "--json"}, flags...)...)
	cmd.Stderr = o.Output()
	stdout, err := cmd.StdoutPipe()
	o.Must(err)
	o.Must(cmd.Start())
	o.Cleanup(func() { _ = cmd.Wait() })
	var result struct{ Processes []upped }
	o.Must(json.NewDecoder(stdout).Decode(&result))
	return result.Processes, func() {
		o.Helper()
		o.Must(cmd.Process.Signal(os.Interrupt))
		o.Must(cmd.Wait())
		for _, p := range result.Processes {
			if syscall.Kill(p.Pid, 0) == nil {
				o.Errorf("%s outlived ferry up", p.Name)
			}
		}
	}
}

func TestTwoNetworksRunAndResume(t *testing.T) {
	t.Parallel()
	first, second := testnet.New(t), testnet.New(t)
	var interrupts []func()
	for _, o := range []*testnet.Operator{first, second} {
		o.OK(append([]string{"init", "--relays", "1"}, testnet.Quick...)...)
		processes, interrupt := up(o)
		interrupts = append(interrupts, interrupt)
		o.Expect("call port/echo customs/echo hello --key k", 0, "index 1", "verdict executed", `result "hello"`)
		for _, p := range processes {
			response, err := http.Get("http://" + p.Metrics + "/readyz")
			o.Must(err)
			if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Errorf("%s: %s", p.Name, response.Status)
			}
		}
	}
	first.Expect("up", 1, "address already in use")
	for _, interrupt := range interrupts {
		interrupt()
	}
	first.Expect("call port/echo customs/echo hello", 1, "no gateway of ledger port answers", "ferry up")

	// R7: the key is still known after a restart.
	_, interrupt := up(first)
	first.Expect("call port/echo customs/echo hello --key k", 0, "index 1", "did not run again")
	first.Expect("call port/echo customs/echo other --key k", 1, "other content")
	first.Expect("call port/echo customs/nobody", 1, "rolled back: unknown service")
	first.Expect("withdraw port/echo barred", 0, "stage withdrawn")
	first.Expect("call port/echo customs/echo --key barred", 1, "not saved")
	first.Expect("cancel port/echo $(id)", 1, "no saved call", "ferry trace '$(id)'")
	interrupt()
}

func TestUpRunsOneHostsShare(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK(append([]string{"init", "--relays", "2", "--hosts", "127.0.0.1,localhost", "--base-port", "1"},
		testnet.Quick...)...)
	// Both names are this machine, so the ports come from a network that was made for it.
	scratch := testnet.New(t)
	scratch.OK("init")
	network := o.Network()
	for i, l := range scratch.Network().Ledgers {
		host := []string{"127.0.0.1", "localhost"}[i]
		network.Ledgers[i].Nodes[0].Address = strings.Replace(l.Nodes[0].Address, "127.0.0.1", host, 1)
		network.Ledgers[i].Gateways[0].Address = strings.Replace(l.Gateways[0].Address, "127.0.0.1", host, 1)
	}
	o.Must(network.Write(o.Layout.File))

	o.Expect("up --host elsewhere", 1, "choose from: 127.0.0.1, localhost")
	for host, want := range map[string][]string{
		"127.0.0.1": {"port.node0", "port.gateway0", "relay-0"},
		"localhost": {"customs.node0", "customs.gateway0", "relay-1"},
	} {
		processes, interrupt := up(o, "--host", host)
		defer interrupt()
		if !slices.EqualFunc(processes, want, func(p upped, name string) bool { return p.Name == name }) {
			t.Errorf("%s runs %v, want %v", host, processes, want)
		}
	}
	o.Expect("call port/echo customs/echo hello", 0, "executed")
}

func TestCurlReachesAGateway(t *testing.T) {
	need.Program(t, "curl")
	o := testnet.Running(t)
	gateway := o.Network().Ledgers[0].Gateways[0]
	token, err := identity.LoadToken(o.Layout.Token("port", netfile.AppToken))
	o.Must(err)
	for _, c := range []struct {
		flags []string
		works bool
	}{
		{[]string{"--cacert", o.Layout.Certificate(gateway.Name)}, true},
		{[]string{"--insecure", "--http1.1", "--pinnedpubkey", gateway.Key.CurlPin()}, true},
		{[]string{"--cacert", o.Layout.Certificate("customs.gateway0")}, false},
		{[]string{"--insecure", "--pinnedpubkey", o.Network().Relays[0].Key.CurlPin()}, false},
	} {
		output, _ := exec.CommandContext(t.Context(),
			"curl", append(c.flags, "-sS", "--noproxy", "*", "-d", "{}", "-H", "Content-Type: application/json",
				"-H", "Authorization: Bearer "+token,
				"https://"+gateway.Address+"/ferry.v1.GatewayService/Info")...).CombinedOutput()
		if strings.Contains(string(output), `"port"`) != c.works {
			t.Errorf("curl %q: %s", c.flags, output)
		}
	}
}

func TestMistakesSayWhatToTry(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.Expect("status", 1, "no network file", "next: make one with `ferry init`")
	o.Expect("init --ledgers port:0", 2, "NAME:COUNT")
	o.Expect("init --service gate=nope", 2, "echo, worker, broken, refuses, stuck")
	o.Expect("init --ledgers Port", 1, `"Port" is not a name`)
	o.Expect("init", 0, "ferry up")
	o.Expect("init", 1, "never overwritten")
	o.Expect("nope", 2, "unknown command")
	o.Expect("admin nope", 2, "unknown command")
	o.Expect("call port", 2, "usage: ferry call FROM TO")
	o.Expect("call port customs/echo", 2, "want LEDGER/SERVICE")
	o.Expect("status port nowhere", 1, "choose from: port, customs")
	o.Expect("relay nope", 1, "choose from: relay-0")
	o.Expect("status --keys "+filepath.Join(o.Layout.Dir, "none"), 1, "no admin key", "--keys")
	o.Expect("status --dir=", 2, "--dir is empty")
	o.Expect("status --dir "+o.Layout.File, 1, "--dir takes the network's directory")
	o.Expect("call port/echo customs/echo --key=", 2, "--key is empty")
	o.Expect("call port/echo customs/echo --key "+strings.Repeat("k", 129), 2, "1 to 128 bytes")
	o.Expect("call port/echo customs", 2, "want LEDGER/SERVICE")
	o.Expect("call port/echo port/echo", 2, "another ledger")
	o.Expect("call port/echo customs/echo --timeout 0", 2, "--timeout must be")
	o.Expect("call port/echo customs/echo --wait 0", 2, "--wait must be")
	o.Expect("trace \xff", 2, "is not a key")
	o.Expect("member init fleet --relays-only --relays 0", 2, "at least one relay")
	o.Expect("completion bash", 0, "__start_ferry")

	var failure struct{ Error, Next string }
	stdout, stderr, code := o.Try("status", "--json")
	if o.Decode(stderr, &failure); code != 1 || stdout != "" || !strings.Contains(failure.Error, "unreachable") ||
		failure.Next == "" {
		t.Errorf("exit code %d, %q, %+v", code, stdout, failure)
	}
	o.Must(os.Chmod(o.Layout.ProcessKey("relay-0"), 0o644))
	o.Expect("relay relay-0", 1, "chmod 600")
}
