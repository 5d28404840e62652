package sites_test

import (
	"os"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
)

func TestAMemberTellsUnseatedValidatorsThatItsRecordNoLongerLists(t *testing.T) {
	e := newEstate(t)
	dark := e.leaveThreeBehind()
	e.reconnect()
	for _, m := range dark {
		e.OK("admin", "node", "remove", "port", m.node)
	}
	network, err := netfile.Load(e.Layout.File)
	e.Must(err)
	bank := ledger.NodesOf(network.Ledger("bank"))[0]
	e.until("the member lists none of them", func() bool {
		return !slices.ContainsFunc(dark, func(m *machine) bool {
			key, err := identity.LoadKey(m.Layout.ProcessKey(m.node))
			e.Must(err)
			_, err = sighting.Ask(t.Context(), bank, key, sighting.Question{Ledger: "port"})
			return connect.CodeOf(err) != connect.CodePermissionDenied
		})
	})
	e.killPort()
	for _, folder := range objects(e.archive, reseatedFolders) {
		e.Must(os.RemoveAll(folder))
	}
	e.takeBackStops()
	for _, m := range dark {
		m.Start()
	}
	for _, m := range dark {
		e.until(m.node+" stands down", func() bool { return m.dismissalsLogged() > 0 })
	}
}
