package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// logs waits until a process's log has the text.
func logs(o *testnet.Operator, process, want string) {
	o.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(readFile(o, o.Layout.Log(process)),
		want); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			o.Fatalf("%s never logged %q:\n%s", process, want, readFile(o, o.Layout.Log(process)))
		}
	}
}

func TestUnregisteredRelayIsRefused(t *testing.T) {
	o := testnet.Running(t)
	o.Stop("relay-0")
	o.Expect("admin relay add half --ledger port", 0)
	o.Start("half")
	logs(o, "half", "its admin must register the relay")
	logs(o, "half", "is not registered on ledger customs")
	o.Expect("call port/echo customs/echo --key k --detach", 0)
	diagnoses(o, "process down: relay-0; process down: half; neglected route: port -> customs")

	o.Expect("admin relay add half", 0, "customs add relay half final")
	o.Eventually("trace k", "verdict executed")
}

func TestBadTokensAndOversizedRequestsAreRefused(t *testing.T) {
	o := testnet.Running(t, "--service", "port/desk=echo")
	o.Expect("admin token create port clerk --services desk", 0)
	clerk := " --token-file " + o.Layout.Token("port", "clerk")
	o.Eventually("call port/desk customs/echo"+clerk, "verdict executed")
	o.Expect("call port/echo customs/echo"+clerk, 1, "is not saved", "token", "echo")
	o.Expect("call port/echo customs/echo --token-file "+o.Layout.Token("customs", netfile.AppToken), 1,
		"the token is not registered on ledger port")

	const limit = 256 << 10
	file := filepath.Join(t.TempDir(), "payload")
	o.Must(os.WriteFile(file, make([]byte, limit+1), 0o600))
	o.Expect("call port/echo customs/echo --payload-file "+file, 1, "over the limit of 262144 bytes")

	// The command stops those itself, so the gateway's own limits are tried through the bare API.
	gateways, err := client.Gateways(o.Layout.File, "port")
	o.Must(err)
	token, err := identity.LoadToken(o.Layout.Token("port", netfile.AppToken))
	o.Must(err)
	link, err := client.Dial(gateways[0], token)
	o.Must(err)
	defer link.Close()
	for size, want := range map[int]connect.Code{
		limit + 1: connect.CodeInvalidArgument, 40 << 20: connect.CodeResourceExhausted,
	} {
		call := &ferryv1.Call{From: "echo", To: "customs/echo", Key: "big", Payload: make([]byte, size)}
		_, err := link.Call(t.Context(), &ferryv1.CallRequest{Call: call})
		if t.Log(err); connect.CodeOf(err) != want {
			t.Errorf("%d bytes: got %v, want %v", size, err, want)
		}
	}

	// No refusal took an index or the key.
	o.Must(os.Truncate(file, limit))
	o.Expect("call port/echo customs/echo --key big --payload-file "+file, 0, "index 1", "executed")
}

// R11
func TestLedgerRefusesAnEmptyOrOldDisk(t *testing.T) {
	o := testnet.Running(t)
	data, old, latest := o.Layout.NodeData("port.node0"), filepath.Join(t.TempDir(), "old"),
		filepath.Join(t.TempDir(), "latest")
	o.Stop("port.node0")
	o.Must(os.CopyFS(old, os.DirFS(data)))
	o.Start()
	o.Expect("call port/echo customs/echo --key k", 0, "executed")
	o.Stop("port.node0")

	o.Must(os.Rename(data, latest))
	o.Expect("ledger port", 1, "cannot start", data+" is empty", "signed block", "next: ")
	o.Must(os.RemoveAll(data))
	o.Must(os.Rename(old, data))
	o.Expect("ledger port", 1, "cannot start", data+" is old", "signed block")
	o.Must(os.RemoveAll(data))
	o.Must(os.Rename(latest, data))

	renamed := o.Network()
	renamed.Name = "other"
	o.Must(renamed.Write(o.Layout.File + ".renamed"))
	o.Expect("ledger port --network "+o.Layout.File+".renamed", 1, `belongs to the network "local"`)
	o.Expect("init --dir "+t.TempDir()+" --data "+o.Layout.Data, 1, "the data of an earlier network")

	o.Start()
	o.Expect("call port/echo customs/echo --key k", 0, "index 1", "did not run again")
	o.Expect("call port/echo customs/echo", 0, "index 2", "executed")
}
