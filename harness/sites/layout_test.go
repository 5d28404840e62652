package sites_test

import (
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

// The layout is the manual's: a validator at each of four sites, and a gateway and a relay at two of them.
func TestLosingAnyOneSiteLosesNothingAndNeedsNoOperator(t *testing.T) {
	t.Parallel()
	w := start(t, func(port *netfile.LedgerPlan) { port.GatewayCount = 2 })
	sites := [][]string{
		{"port.node0", "port.gateway0", "relay-0"}, {"port.node1", "port.gateway1", "relay-1"}, {"port.node2"},
		{"port.node3"},
	}
	out, in := w.flow("port", "bank", *burst), w.flow("bank", "port", *burst)
	for _, site := range sites {
		out.moves(*burst)
		w.lose(w.named(site...), false)
		for range 2 { // The first calls to end may have been saved before the loss.
			out.moves(*burst)
			in.moves(*burst)
		}
		// The site comes back with empty disks.
		w.Start()
		w.Until(site[0]+" answers", func() bool { return w.Metric(site[0], "ferry_comet_answering") == 1 })
		w.Eventually("doctor", "Found 0 problems")
	}
	out.stop()
	in.check()
	out.check()
}

func TestDoctorNamesASiteThatCouldHaltTheLedger(t *testing.T) {
	t.Parallel()
	w := start(t, func(port *netfile.LedgerPlan) { port.Sites = map[string]string{"127.0.0.1": "east"} })
	w.Eventually("doctor", "Found 1 problem", "losing the site east would halt it: 4 of its 4 validators")
}
