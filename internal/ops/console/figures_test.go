package console_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/examples/inspection"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/wake"
)

func contracts() map[string]contract.Contract {
	all := map[string]contract.Contract{
		"inspection": inspection.Customs(time.Hour),
		"retorts": {Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
			return nil, errors.New(string(call.Payload))
		}},
	}
	maps.Copy(all, testnet.Troublesome())
	return all
}

// send saves calls from port/echo.
func send(o *testnet.Operator, count int, call client.Call) {
	o.Helper()
	port := appOf(o, "port")
	for range count {
		call.From = "echo"
		_, err := port.Send(o.Context(), call)
		o.Must(err)
	}
}

// rewrite has the page take each overview, as o, through some JavaScript.
func (b browser) rewrite(script string) {
	b.Helper()
	b.run(`window.trueFetch ??= fetch;
		window.fetch = async (...request) => {
			const response = await trueFetch(...request);
			if (response.status != 200 || request[0] != "api/overview") return response;
			const o = await response.json();
			` + script + `;
			return Response.json(o);
		}`)
}

func TestThePageGoesOnReadingWithAQuietRouteChosen(t *testing.T) {
	o := testnet.Running(t)
	o.Partition("cut-off")
	page := browse(o, serve(o))
	page.shows("calls", "port → customs")
	page.run(`document.querySelector("#calls [data-name='port customs'] button").click()`)
	page.shows("route", "No call has ended in the last minute")
	o.Stop("customs.node0")
	page.shows("findings", "unreachable ledger: customs")
}

func TestLatenessIsAShareOfTimedCallsAndNoQuickWorkerIsBlamed(t *testing.T) {
	o := testnet.Running(t)
	send(o, 1, client.Call{To: "customs/echo"})
	page := browse(o, serve(o))
	page.rewrite(`for (const route of o.calls) Object.assign(route.hour, { calls: 20, timed: 2, late: 2 })`)
	page.shows("calls", "port → customs 20 0 2 (100%)")
	page.rewrite(`for (const route of o.calls) {
		Object.assign(route, { at_source: false, problem: "last cell" });
		Object.assign(route.hour, { calls: 30, timed: 30, late: 0, longest_ms: 500 });
	}`)
	send(o, 1, client.Call{To: "customs/echo"})
	page.shows("calls", "port → customs 30 0 last cell")
}

func TestThePageSaysWhyItIsNotLiveAndRecovers(t *testing.T) {
	o := testnet.Running(t)
	url, server := serveProcess(o)
	page := browse(o, url)
	page.shows("findings", "None seen.")
	page.rewrite("o.held = null")
	page.shows("notice", "Not live. This reading cannot be drawn")
	page.rewrite("")
	page.awaits(`!document.body.classList.contains("stale")`)
	o.Must(server.Kill())
	page.shows("notice", "Not live. The console's server cannot be reached")
}

func TestDealsCountOnTheirRoutesAndEachLegHasItsEnd(t *testing.T) {
	o := testnet.Running(t, "--ledgers", "bank,port,customs,carrier")
	for i := range 6 {
		o.Eventually(fmt.Sprint("deal bank/echo port/echo a customs/echo b carrier/echo c --key sale-", i), "executed")
	}
	o.Expect("call bank/echo customs/echo", 0, "executed")
	page := browse(o, serve(o))
	page.shows("calls", "bank → customs 7 0", "bank → port 6 0")

	o.Expect("admin service add carrier/desk worker --callers bank/echo --stall-limit 10m", 0)
	o.Expect("deal bank/echo port/echo a customs/echo b carrier/desk c --key undone --detach", 0)
	page.trace("undone")
	page.shows("traces", "prepared port done", "prepared customs done")
	o.Expect("cancel bank/echo undone", 0)
	page.shows("traces", "aborted port rolled back", "aborted customs rolled back", "aborted carrier rolled back")

	// Two legs' word is enough for the source, so it never hears from the one whose Commit fails.
	o.Expect("admin service add carrier/till broken --callers bank/echo", 0)
	o.Expect("deal bank/echo port/echo a customs/echo b carrier/till c --key jammed", 0, "executed")
	page.trace("jammed")
	page.shows("traces", "committed carrier waiting")
	o.Expect("admin waive --leg bank/echo carrier/till 1", 0)
	page.shows("traces", "committed port done", "committed customs done", "committed carrier done")
}

func TestALongCallIsDecidedWhenItEnds(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/desk=inspection")
	o.Expect("call port/echo customs/echo", 0, "executed")
	o.Expect("call port/echo customs/desk X1 --key long --long --timeout 1h --detach", 0)
	page := browse(o, serve(o))
	page.trace("long")
	page.shows("traces", "decided customs waiting", "Any wait before that is left out")
	page.shows("calls", "leave out any wait before that")
	page.nextReading()
	page.nextReading()
	o.OK("invoke", "customs/desk", "pass X1")
	page.shows("traces", "settled port done")
	page.awaits(`/decided\s+customs\s+done\s+at [\d.]+ (s|min)/.test(document.getElementById("traces").innerText)`)
}

func TestAWorkerIsNotBlamedForAnOutageNorItsWaitShownAsTheCallsTime(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/clerk=worker")
	customs := appOf(o, "customs")
	ctx, stop := context.WithCancel(o.Context())
	var working sync.WaitGroup
	o.Cleanup(func() { stop(); working.Wait() })
	working.Go(func() {
		_ = customs.Work(ctx, client.Worker{ // The call shows whether it works.
			Service: "clerk",
			Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
				wake.Sleep(ctx, 6*time.Second)
				return make([]client.Vote, len(run.Offers)), nil
			},
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
		})
	})
	o.Expect("call port/echo customs/clerk --timeout 1m", 0, "executed")
	page := browse(o, serve(o))
	page.shows("calls", "the worker, up to")

	relay := o.Group.Process("relay-0")
	o.Pause(relay)
	send(o, 20, client.Call{To: "customs/echo"})
	wake.Sleep(ctx, 6*time.Second) // The outage has to make them late.
	o.Must(relay.Signal(syscall.SIGCONT))
	page.shows("calls", "port → customs 21 0 21 (100%)", "delivery")

	o.Stop("port.node0")
	page.shows("calls", "port → customs 21 0 the worker (other steps are not seen): 1 waited")
}

func TestARefusalsTextStaysText(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/desk=retorts")
	const opening = "می\u200cخواهم\u3000"
	send(o, 10, client.Call{To: "customs/desk", Payload: []byte(opening + strings.Repeat("货", 70))})
	page := browse(o, serve(o))
	page.shows("findings", "rolled-back calls", `货货…"`)
	page.holds(fmt.Sprintf(`document.getElementById("findings").innerText.includes("%s货")`, opening))
	page.run(`document.querySelector("#calls [data-name='port customs'] button").click()`)
	page.shows("route", "货货货")
}

func TestADeadWorkerIsNamedAfterItsFewCallsHaveExpired(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/clerk=worker")
	// On a busy machine a call may expire before it is offered.
	for range 6 {
		o.Expect("call port/echo customs/clerk --timeout 2s", 1, "expired")
	}
	page := browse(o, serve(o))
	page.shows("findings", "waited for a worker's vote until they were", "start the worker of customs/clerk")
}

func TestTheCallsTableKeepsItsDecimalsItsFocusAndItsFiguresOnAPhone(t *testing.T) {
	o := testnet.Running(t)
	o.Expect("call port/echo customs/echo", 0, "executed")
	o.Expect("call customs/echo port/echo", 0, "executed")
	page := browse(o, serve(o))
	page.shows("calls", "port → customs 1", "customs → port 1")
	page.rewrite("o.calls[0].hour.p99_ms = 10040")
	page.shows("calls", "10.1 s")

	const buttons = `document.querySelectorAll("#calls button")`
	page.run("window.last = " + buttons + "[1]; last.focus()")
	page.rewrite("o.calls.reverse()")
	page.awaits(buttons + "[0].innerText == last.innerText")
	page.holds("document.activeElement == last")
	page.rewrite("")
	page.awaits(buttons + "[1].innerText == last.innerText")
	page.holds("document.activeElement == last")

	page.do(chromedp.EmulateViewport(375, 650))
	page.holds(`[...document.querySelectorAll("#calls td[data-heading='Rolled back']")].
		filter((td) => td.offsetWidth > 0 && td.getBoundingClientRect().right < 375).length == 2`)
}

func TestNoTableOfCallsScrollsSidewaysWhateverARefusalSays(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/desk=retorts")
	refusal := strings.Repeat("the manifest lacks a seal, ", 4) + strings.Repeat("x", 120)
	send(o, 10, client.Call{To: "customs/desk", Payload: []byte(refusal)})
	page := browse(o, serve(o))
	page.shows("calls", "port → customs 10 10")
	page.run(`document.querySelector("#calls [data-name='port customs'] button").click()`)
	page.shows("route", "the manifest lacks a seal")
	for _, width := range []int64{1366, 1001, 768, 375, 320} {
		page.do(chromedp.EmulateViewport(width, 650))
		page.holds(`[document.documentElement, ...document.querySelectorAll("#calls-panel .scroll")].
			every((box) => box.scrollWidth <= box.clientWidth)`)
	}
}

func TestTheOperatorSaysWhenACallIsLate(t *testing.T) {
	o := testnet.Running(t)
	for _, wrong := range []string{"0s", "-1s", "6m", "soon"} {
		o.Expect("doctor --late="+wrong, 2, "--late")
	}
	relay := o.Group.Process("relay-0")
	o.Pause(relay)
	send(o, 3, client.Call{To: "customs/echo"})
	wake.Sleep(o.Context(), 6*time.Second) // They are then late by the usual target.
	o.Must(relay.Signal(syscall.SIGCONT))
	for late, want := range map[string][2]string{"4m": {"3 0 0", "5 min"}, "900ms": {"3 0 3 (100%)", "1 s"}} {
		page := browse(o, serve(o, "--late", late))
		page.shows("calls", "port → customs "+want[0])
		page.run(`document.querySelector("#calls [data-name='port customs'] button").click()`)
		page.shows("route", "late is over "+want[1])
	}
}

func TestNoTableIsCutOffByLongNames(t *testing.T) {
	const from, to = "harbour-authority-container-terminal", "federal-customs-and-border-service"
	o := testnet.Running(t, "--ledgers", from+","+to)
	o.Expect("admin service add "+to+"/desk worker --callers "+from+"/echo --stall-limit 10m", 0)
	o.Expect("call "+from+"/echo "+to+"/echo", 0)
	o.Expect("call "+from+"/echo "+to+"/desk --detach", 0)
	page := browse(o, serve(o))
	page.shows("held", to+"/desk")
	page.shows("calls", from)
	for _, width := range []int64{1366, 1280, 1101, 1010, 768, 375, 320} {
		page.do(chromedp.EmulateViewport(width, 650))
		page.awaits(`[document.documentElement, ...document.querySelectorAll(".scroll")].
			every((box) => box.scrollWidth <= box.clientWidth)`)
	}
}
