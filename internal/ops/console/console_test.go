package console_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, contracts()) }

func TestItNamesAStallAPartitionAndAFrozenRoute(t *testing.T) {
	o := testnet.Running(t)
	page := browse(o, serve(o))
	page.shows("findings", "None seen.")

	o.Stall("stalled")
	page.shows("findings", "stalled pair: port/echo -> customs/desk lane 7")
	page.shows("held", "port/echo → customs/desk, lane 7")
	page.shows("relays", "relay-0")
	page.trace("stalled")
	page.shows("traces", `"not ready" to index 1`)
	o.Expect("cancel port/echo stalled", 0)
	page.shows("findings", "None seen.")

	heal := o.Partition("cut-off")
	page.shows("findings", "neglected route: port -> customs")
	page.trace("cut-off")
	page.shows("traces", "a relay to carry it")
	heal()
	page.shows("findings", "None seen.")

	o.Freeze("forked")
	page.shows("findings", "frozen route: port -> customs")
	page.shows("findings", "attested fork")
}

func TestUsersTextStaysText(t *testing.T) {
	o := testnet.Running(t)
	const markup = "<b>&key=#</b>"
	o.OK("call", "port/echo", "customs/echo", markup, "--key", markup)
	page := browse(o, serve(o))
	page.shows("network", o.Network().Name)
	page.trace(markup)
	page.shows("traces", markup)
	page.holds("document.querySelectorAll('b').length == 0")
}

func TestAMemberSeesOnlyItsOwnCalls(t *testing.T) {
	o := testnet.Running(t)
	o.OK("call", "port/echo", "customs/echo", "--key", "private")
	keys := o.TempDir()
	o.Must(os.Mkdir(filepath.Join(keys, "ledgers"), 0o700))
	o.Must(os.Symlink(o.Layout.LedgerKeys("customs"), filepath.Join(keys, "ledgers", "customs")))
	page := browse(o, serve(o, "--keys", keys))
	page.shows("totals", "2 of 2")
	page.trace("private")
	page.shows("traces", "No call on your ledgers has this key.")
}

func TestDataNeedsTheToken(t *testing.T) {
	o := testnet.Running(t)
	base, token, _ := strings.Cut(serve(o), "#")
	for _, path := range []string{"api/overview", "api/trace?key=k"} {
		for offered, want := range map[string]int{
			"": http.StatusUnauthorized, token + "x": http.StatusUnauthorized, token: http.StatusOK,
		} {
			request, err := http.NewRequestWithContext(o.Context(), http.MethodGet, base+path, nil)
			o.Must(err)
			request.Header.Set("Authorization", "Bearer "+offered)
			ask := func() int {
				response, err := http.DefaultClient.Do(request)
				o.Must(err)
				o.Must(response.Body.Close())
				return response.StatusCode
			}
			status := ask()
			// There is no content until the first reading has ended.
			for want == http.StatusOK && status == http.StatusNoContent {
				status = ask()
			}
			if status != want {
				t.Errorf("%s with the token %q: status %d", path, offered, status)
			}
		}
	}
}
