package cli_test

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// startDuring runs a command while port's node is down, and starts the node once the command has tried it more often
// than it looks for records.
func startDuring(o *testnet.Operator, line string) {
	o.Helper()
	closed, err := net.Listen("tcp", o.Network().Ledger("port").Nodes[0].Address)
	o.Must(err)
	var output bytes.Buffer
	cmd := o.Command(o.Context(), strings.Fields(line)...)
	cmd.Stdout, cmd.Stderr = &output, &output
	o.Must(cmd.Start())
	ended := make(chan error, 1)
	go func() {
		ended <- cmd.Wait()
		_ = closed.Close()
	}()
	for range 5 {
		if conn, err := closed.Accept(); err == nil {
			o.Must(conn.Close())
		}
	}
	_ = closed.Close()
	o.Start("port.node0")
	if err := <-ended; err != nil {
		o.Fatalf("ferry %s: %v\n%s", line, err, &output)
	}
}

// O5, R20: a command that was cut short leaves its ledger with a record that its machine lacks.
func TestACommandBuildsOnTheRecordThatItsLedgerHas(t *testing.T) {
	t.Parallel()
	for line, want := range map[string][]string{
		"admin relay remove port.relay-0": nil,
		"admin relay add port.far":        {"port.far"},
		"member publish port --new-key":   nil,
	} {
		t.Run(line, func(t *testing.T) {
			o := soleMember(t)
			records, earlier := filepath.Join(o.Layout.Dir, "network.records"), t.TempDir()
			o.Expect("admin relay add port.near", 0)
			o.Must(os.CopyFS(earlier, os.DirFS(records)))
			o.Expect("admin relay remove port.near", 0)
			o.Expect("admin relay remove port.relay-0", 0)
			o.Stop("port.relay-0", "port.gateway0", "port.node0")
			o.Must(os.RemoveAll(records))
			o.Must(os.CopyFS(records, os.DirFS(earlier)))

			startDuring(o, line)
			var relays []string
			for _, relay := range o.Network().Relays {
				relays = append(relays, relay.Name)
			}
			if !slices.Equal(relays, want) {
				t.Errorf("the record has the relays %v, want %v", relays, want)
			}
		})
	}
}
