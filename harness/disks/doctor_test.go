package disks_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestDoctorAndTheMetricsNameAFullDiskBeforeAFillingOne(t *testing.T) {
	n := start(t)
	in, err := inspect.Open(n.Network, n.Layout)
	n.Must(err)
	defer in.Close()
	diagnoses := func(want string) {
		n.Until("doctor finds "+want, func() bool {
			diagnosis, _, err := in.Diagnose(n.Ctx)
			n.Must(err)
			var found string
			for _, f := range diagnosis.Findings {
				found += fmt.Sprintf("%s: %s; ", f.Kind, f.Subject)
			}
			return found == want
		})
	}
	filling := filepath.Join(n.Layout.NodeData("port.node0"), "ledger", fillingMarker)
	full := filepath.Join(n.Layout.NodeData("port.node1"), "ledger", shortMarker)
	n.Must(os.WriteFile(filling, nil, 0o600))
	n.Must(os.WriteFile(full, nil, 0o600))
	diagnoses("full disk: port.node1; filling disk: port.node0; ")

	response, err := http.Get("http://" + n.Process("port.node0").Telemetry() + "/metrics")
	n.Must(err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	n.Must(err)
	for _, want := range []string{`troubles{kind="filling_disk"} 1`, `troubles{kind="full_disk"} 0`} {
		if !strings.Contains(string(metrics), "ferry_ledger_"+want) {
			t.Errorf("the metrics lack %s", want)
		}
	}

	n.Must(os.Remove(filling))
	n.Must(os.Remove(full))
	diagnoses("")
}

func TestDoctorDoesNotCallANodeDownWhoseDiskHangs(t *testing.T) {
	const stuck = "port.node2"
	n := start(t)
	n.Until("all four sign", func() bool { return signing(t, n, 0) == 4 })
	marker := filepath.Join(n.Layout.NodeData(stuck), "ledger", hangMarker)
	n.Must(os.WriteFile(marker, nil, 0o600))
	defer func() { n.Must(os.Remove(marker)) }()
	n.Until("it closes its port", func() bool {
		conn, err := net.Dial("tcp", n.Network.Ledger("port").Nodes[2].Address)
		return err != nil || conn.Close() != nil
	})
	in, err := inspect.Open(n.Network, n.Layout)
	n.Must(err)
	defer in.Close()
	var about []inspect.Finding
	n.Until("doctor names the node", func() bool {
		diagnosis, _, err := in.Diagnose(n.Ctx)
		n.Must(err)
		about = slices.DeleteFunc(diagnosis.Findings, func(f inspect.Finding) bool { return f.Subject != stuck })
		return len(about) > 0
	})
	var wrong error
	if slices.ContainsFunc(about, func(f inspect.Finding) bool { return f.Kind == inspect.ProcessDown }) {
		wrong = fmt.Errorf("it finds %+v", about)
	}
	openbug.Shows(t, "`ferry doctor` can name the wrong cause", wrong)
}
