package console_test

import (
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestAViewSurvivesALinkAReloadAndBack(t *testing.T) {
	o := testnet.Running(t)
	o.OK("call", "port/echo", "customs/echo", "--key", "first")
	o.OK("call", "port/echo", "customs/echo", "--key", "second &#")
	page := browse(o, serve(o))
	page.shows("relays", "relay-0")
	page.do(chromedp.Click(chromedp.CSS("[value=lag]")), chromedp.Click(chromedp.CSS("#relays button")))
	page.trace("first")
	page.shows("traces", "index 1")
	page.trace("second &#")
	page.shows("traces", "index 2")
	link := evaluate[string](page, "location.href")
	page.run("history.back()")
	page.shows("traces", "index 1")
	page.holds("document.getElementById('key').value == 'first'")

	page.do(chromedp.Navigate("about:blank"), chromedp.Navigate(link))
	for range 2 {
		page.shows("traces", "index 2")
		page.shows("legend", "segments not delivered")
		page.holds("document.querySelector('[value=lag]').checked && document.querySelector('#relays " +
			"button').ariaPressed == 'true'")
		page.do(chromedp.Reload())
	}
}

func TestARefreshLeavesFocusAndSelection(t *testing.T) {
	o := testnet.Running(t)
	o.Stall("stalled")
	page := browse(o, serve(o))
	page.shows("findings", "stalled pair")
	page.run(`document.querySelector("#relays button").focus();
		const text = document.querySelector("#findings p").firstChild;
		getSelection().setBaseAndExtent(text, 0, text, 12)`)
	// Another finding arrives above the selected one.
	o.Partition("cut-off")
	page.shows("findings", "neglected route")
	page.nextReading()
	page.holds("document.activeElement.innerText == 'relay-0' && String(getSelection()) == 'customs/desk'")
}

func TestTheMapTakesKeysAndTapsAboveTheFold(t *testing.T) {
	o := testnet.Running(t)
	o.OK("call", "port/echo", "customs/echo")
	page := browse(o, serve(o))
	page.shows("totals", "2 of 2")
	page.run("document.getElementById('map').focus()")
	page.do(chromedp.KeyEvent(kb.ArrowRight))
	page.shows("pointed", "port → customs", "0 unsettled calls", "carried by relay-0")
	page.holds(`scrollY == 0 && ["map", "pointed", "legend"].every((id) =>
		document.getElementById(id).getBoundingClientRect().bottom <= innerHeight)`)

	page.do(chromedp.EmulateViewport(390, 800, chromedp.EmulateMobile, chromedp.EmulateTouch))
	at := evaluate[[]float64](page, `((x, y, box = document.getElementById("map").getBoundingClientRect()) =>
		[box.left + x * box.width, box.top + y * box.height])(`+routeBack+")")
	page.tap(at[0], at[1])
	page.shows("pointed", "customs → port")
	page.do(chromedp.Reload())
	page.shows("pointed", "customs → port", "0 unsettled calls")
}

func TestLongNamesAreWholeAndUnsqueezedOnTheMap(t *testing.T) {
	const east, west = "rotterdam-container-terminal-east-quay", "rotterdam-container-terminal-west-quay"
	o := testnet.Running(t, "--ledgers", east+","+west)
	page := browse(o, serve(o))
	page.shows("totals", "2 of 2")
	// Text that is given a width to fit, or that leaves the map, is left out of what was read.
	page.run(`window.legible = "";
		CanvasRenderingContext2D.prototype.fillText = function (text, x, y, squeezedTo) {
			if (this.textAlign == "right" && !squeezedTo && this.measureText(text).width <= x) legible += text;
		}`)
	page.awaits(`legible.includes("` + east + west + `")`)
}

func (b browser) tap(x, y float64) {
	b.Helper()
	for _, touch := range []input.DispatchTouchEventParams{
		{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: x, Y: y}}},
		{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}},
	} {
		_, err := chromedp.Call(b.ctx, input.DispatchTouchEvent, touch)
		b.Must(err)
	}
}
