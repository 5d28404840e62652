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

	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/netfile"
)

type upped struct {
	Name, Metrics string
	Pid           int
}

// up runs `ferry up` until the returned function interrupts it.
func (o *operator) up(flags ...string) (processes []upped, interrupt func()) {
	o.Helper()
	cmd := o.command(o.Context(), append([]string{"up", "--json"}, flags...)...)
	cmd.Stderr = o.Output()
	stdout, err := cmd.StdoutPipe()
	o.must(err)
	o.must(cmd.Start())
	o.Cleanup(func() { _ = cmd.Wait() })
	var result struct{ Processes []upped }
	o.must(json.NewDecoder(stdout).Decode(&result))
	return result.Processes, func() {
		o.Helper()
		o.must(cmd.Process.Signal(os.Interrupt))
		o.must(cmd.Wait())
		for _, p := range result.Processes {
			if syscall.Kill(p.Pid, 0) == nil {
				o.Errorf("%s outlived ferry up", p.Name)
			}
		}
	}
}

func TestTwoNetworksRunAndResume(t *testing.T) {
	t.Parallel()
	first, second := newOperator(t), newOperator(t)
	var interrupts []func()
	for _, o := range []*operator{first, second} {
		o.ok(append([]string{"init", "--relays", "1"}, quick...)...)
		processes, interrupt := o.up()
		interrupts = append(interrupts, interrupt)
		o.expect("call port/echo customs/echo hello --key k", 0, "index 1", "verdict executed", `result "hello"`)
		for _, p := range processes {
			response, err := http.Get("http://" + p.Metrics + "/readyz")
			o.must(err)
			if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Errorf("%s: %s", p.Name, response.Status)
			}
		}
	}
	first.expect("up", 1, "address already in use")
	for _, interrupt := range interrupts {
		interrupt()
	}
	first.expect("call port/echo customs/echo hello", 1, "no gateway of ledger port answers", "ferry up")

	// R7: the key is still known after a restart.
	_, interrupt := first.up()
	first.expect("call port/echo customs/echo hello --key k", 0, "index 1", "did not run again")
	first.expect("call port/echo customs/echo other --key k", 1, "other content")
	first.expect("call port/echo customs/nobody", 1, "rolled back: unknown service")
	first.expect("withdraw port/echo barred", 0, "stage withdrawn")
	first.expect("call port/echo customs/echo --key barred", 1, "not saved")
	interrupt()
}

func TestUpRunsOneHostsShare(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.ok(append([]string{"init", "--relays", "2", "--hosts", "127.0.0.1,localhost", "--base-port", "1"}, quick...)...)
	// Both names are this machine, so the ports come from a network that was made for it.
	scratch := newOperator(t)
	scratch.ok("init")
	network := o.network()
	for i, l := range scratch.network().Ledgers {
		host := []string{"127.0.0.1", "localhost"}[i]
		network.Ledgers[i].Nodes[0].Address = strings.Replace(l.Nodes[0].Address, "127.0.0.1", host, 1)
		network.Ledgers[i].Gateways[0].Address = strings.Replace(l.Gateways[0].Address, "127.0.0.1", host, 1)
	}
	o.must(network.Write(o.layout.File))

	o.expect("up --host elsewhere", 1, "choose from: 127.0.0.1, localhost")
	for host, want := range map[string][]string{
		"127.0.0.1": {"port.node0", "port.gateway0", "relay-0"},
		"localhost": {"customs.node0", "customs.gateway0", "relay-1"},
	} {
		processes, interrupt := o.up("--host", host)
		defer interrupt()
		if !slices.EqualFunc(processes, want, func(p upped, name string) bool { return p.Name == name }) {
			t.Errorf("%s runs %v, want %v", host, processes, want)
		}
	}
	o.expect("call port/echo customs/echo hello", 0, "executed")
}

func TestCurlReachesAGateway(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	o := running(t)
	gateway := o.network().Ledgers[0].Gateways[0]
	token, err := identity.LoadToken(o.layout.Token("port", netfile.AppToken))
	o.must(err)
	for _, c := range []struct {
		flags []string
		works bool
	}{
		{[]string{"--cacert", o.layout.Certificate(gateway.Name)}, true},
		{[]string{"--insecure", "--http1.1", "--pinnedpubkey", gateway.Key.CurlPin()}, true},
		{[]string{"--cacert", o.layout.Certificate("customs.gateway0")}, false},
		{[]string{"--insecure", "--pinnedpubkey", o.network().Relays[0].Key.CurlPin()}, false},
	} {
		output, _ := exec.CommandContext(t.Context(), "curl", append(c.flags, "-sS", "--noproxy", "*", "-d", "{}", "-H", "Content-Type: application/json",
			"-H", "Authorization: Bearer "+token, "https://"+gateway.Address+"/ferry.v1.GatewayService/Info")...).CombinedOutput()
		if strings.Contains(string(output), `"port"`) != c.works {
			t.Errorf("curl %q: %s", c.flags, output)
		}
	}
}

func TestMistakesSayWhatToTry(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.expect("status", 1, "no network file", "next: make one with `ferry init`")
	o.expect("init --ledgers port:0", 2, "NAME:COUNT")
	o.expect("init --service gate=nope", 2, "echo, worker, broken, stuck")
	o.expect("init --ledgers Port", 1, `"Port" is not a name`)
	o.expect("init", 0, "ferry up")
	o.expect("init", 1, "never overwritten")
	o.expect("nope", 2, "unknown command")
	o.expect("admin nope", 2, "unknown command")
	o.expect("call port", 2, "usage: ferry call FROM TO")
	o.expect("call port customs/echo", 2, "want LEDGER/SERVICE")
	o.expect("status port nowhere", 1, "choose from: port, customs")
	o.expect("relay nope", 1, "choose from: relay-0")
	o.expect("status --keys "+filepath.Join(o.layout.Dir, "none"), 1, "no admin key", "--keys")
	o.expect("completion bash", 0, "__start_ferry")

	var failure struct{ Error, Next string }
	stdout, stderr, code := o.try("status", "--json")
	if o.decode(stderr, &failure); code != 1 || stdout != "" || !strings.Contains(failure.Error, "unreachable") || failure.Next == "" {
		t.Errorf("exit code %d, %q, %+v", code, stdout, failure)
	}
	o.must(os.Chmod(o.layout.ProcessKey("relay-0"), 0o644))
	o.expect("relay relay-0", 1, "chmod 600")
}
