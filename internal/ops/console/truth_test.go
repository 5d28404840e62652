package console_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestADeadRelayIsCreditedWithNothing(t *testing.T) {
	o := testnet.Running(t)
	o.OK("call", "port/echo", "customs/echo")
	page := browse(o, serve(o))
	page.shows("relays", "relay-0 connected 2")
	o.Stop("relay-0")
	page.shows("relays", "relay-0 not connected 0")
	page.shows("findings", "process down: relay-0")
	o.Expect("call port/echo customs/echo --detach", 0)
	page.shows("findings", "neglected route")
	page.holds(`document.querySelector("#findings strong").innerText == "process down: relay-0"`)
	o.Start()
	page.shows("findings", "None seen.")
}

func TestAHungServerIsNotTakenForHealth(t *testing.T) {
	o := testnet.Running(t)
	url, server := serveProcess(o)
	page := browse(o, url)
	page.shows("findings", "None seen.")
	o.Must(server.Signal(syscall.SIGSTOP))
	page.shows("notice", "Not live.", "has not answered")
	page.holds(has("findings", "Not known now.") + "&&" + has("totals", "problems ?") + "&& !" + has("held", "No pair"))
	page.holds(`/^Last read \d+ \w+ \d{4}\D+\d\d:\d\d:\d\d GMT\+9$/.test(document.getElementById("taken").innerText)`)
	o.Must(server.Signal(syscall.SIGCONT))
	page.shows("findings", "None seen.")
}

// A browser's tabs share six connections, and each tab here asks for two things that wait for the paused ledger.
func TestAPausedLedgerLeavesEveryTabLive(t *testing.T) {
	o := testnet.Running(t)
	url := serve(o)
	first := browse(o, url)
	o.Pause(o.Group.Process("customs.node0"))
	defer func() { o.Must(o.Group.Process("customs.node0").Signal(syscall.SIGCONT)) }()
	var tabs []browser
	for i := range 7 {
		tab := first.newTab(strings.Replace(url, "#", fmt.Sprintf("?key=k%d#", i), 1))
		tab.run(`window.notices = ""; const notice = document.getElementById("notice");
			new MutationObserver(() => notices += notice.textContent).observe(notice, {childList: true})`)
		tabs = append(tabs, tab)
	}
	for _, tab := range tabs {
		tab.shows("traces", "may be on a ledger that did not answer")
		tab.shows("findings", "unreachable ledger: customs")
	}
	first.nextReading()
	first.nextReading()
	for _, tab := range tabs {
		tab.holds(`notices == "" && ` + has("traces", "did not answer"))
	}
}

func TestAChosenRelayHidesNoProblemAndIsDroppedWhenRemoved(t *testing.T) {
	o := testnet.Running(t)
	o.OK("admin", "relay", "add", "relay-1")
	o.OK("admin", "peer", "suspend", "port", "customs")
	page := browse(o, strings.Replace(serve(o), "#", "?relay=relay-1#", 1))
	page.shows("findings", "suspended route: port -> customs")
	page.holds(`document.querySelector("[aria-pressed=true]").innerText == "relay-1"`)
	page.holds(red(routeOut) + "&&" + red(routeBack))

	o.OK("admin", "relay", "remove", "relay-1")
	page.awaits(`location.search == "" && !` + has("relays", "relay-1"))
}

func TestALedgerThatIsDownIsNotTakenForEmpty(t *testing.T) {
	o := testnet.Running(t)
	o.OK("call", "port/echo", "customs/echo", "--key", "there")
	page := browse(o, serve(o))
	page.shows("held", "No pair is held.")
	page.holds("!" + red(routeOut) + "&& !" + red(routeBack))

	o.Stop("port.node0")
	page.shows("findings", "unreachable ledger: port")
	page.holds(has("held", "Not known for port") + "&&" + has("totals", "held pairs ?") + "&&" + red(routeOut) + "&&" +
		red(routeBack))
	page.trace("there")
	page.shows("traces", "may be on a ledger that did not answer", "port")
	page.holds("!" + has("traces", "No call"))

	// With neither end in sight, a route is still red.
	o.Stop("customs.node0")
	page.shows("totals", "0 of 2")
	page.holds(red(routeOut) + "&&" + has("relays", "relay-0 not known"))
	o.Start()
	page.shows("traces", "executed")
}

// R5: the stall limit rolls back one head after another, and the pair is stalled throughout.
func TestALastingStallDoesNotFlicker(t *testing.T) {
	o := testnet.Running(t)
	o.Expect("admin service add customs/desk stuck --callers port/echo", 0)
	o.Expect("admin service set customs/desk --stall-limit 4s", 0)
	page := browse(o, serve(o))
	page.shows("findings", "None seen.")
	for i := range 12 {
		o.Expect(fmt.Sprint("call port/echo customs/desk --detach --key k", i), 0)
	}
	page.shows("findings", "stalled pair")
	for range 5 {
		page.nextReading()
		page.holds(has("findings", "stalled pair") + "&&" + red(routeOut))
	}
	o.Expect("trace k1", 0, "rolled back")
}
