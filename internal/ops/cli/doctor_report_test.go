package cli_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestDoctorShowsWhatAServiceReportsUntilThatIsWithdrawn(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	port := n.Client("port")
	n.Must(port.Report(n.Ctx, "echo", "the \x1b[31mbooks are closed\nthe crane is down"))
	if port.Report(n.Ctx, "echo", strings.Repeat("x", 2049)) == nil || port.Report(n.Ctx, "absent", "x") == nil {
		t.Error("a report that is too long, or for no service, was taken")
	}
	n.Expect("doctor", 1, "troubled service: port/echo", "books are closed", `"the crane is down"`)
	n.Must(port.Report(n.Ctx, "echo", ""))
	n.Eventually("doctor", "Found 0 problems")
}
