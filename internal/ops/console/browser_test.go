package console_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// patience bounds each wait for the page.
const patience = time.Minute

// serve runs `ferry console` and returns the address that it prints.
func serve(o *testnet.Operator, flags ...string) string {
	o.Helper()
	url, _ := serveProcess(o, flags...)
	return url
}

func serveProcess(o *testnet.Operator, flags ...string) (url string, server *os.Process) {
	o.Helper()
	cmd := o.Command(o.Context(), append([]string{"console"}, flags...)...)
	cmd.Stderr = o.Output()
	output, err := cmd.StdoutPipe()
	o.Must(err)
	o.Must(cmd.Start())
	o.Cleanup(func() { _ = cmd.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	o.Must(err)
	return strings.TrimSpace(strings.TrimPrefix(line, "Console:")), cmd.Process
}

type browser struct {
	*testnet.Operator
	ctx context.Context
}

// browse opens a page in a window of a small laptop's size.
func browse(o *testnet.Operator, url string) browser {
	o.Helper()
	path := need.Program(o, "chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path),
		chromedp.Flag("disable-component-update", true),
		chromedp.Env("TZ=Asia/Tokyo"), chromedp.WSURLReadTimeout(patience))
	ctx, stop := context.WithTimeout(context.Background(), 5*patience)
	o.Cleanup(stop)
	ctx, stop = chromedp.NewExecAllocator(ctx, options...)
	o.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	o.Cleanup(stop)
	b := browser{o, ctx}
	b.do(chromedp.EmulateViewport(1366, 650), chromedp.Navigate(url))
	return b
}

// newTab opens another page in the same browser.
func (b browser) newTab(url string) browser {
	b.Helper()
	ctx, stop := chromedp.NewContext(b.ctx)
	b.Cleanup(stop)
	tab := browser{b.Operator, ctx}
	tab.do(chromedp.Navigate(url))
	return tab
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	b.Must(chromedp.Do(b.ctx, actions...))
}

func evaluate[T any](b browser, script string) T {
	b.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	b.Must(err)
	return value
}

func (b browser) run(script string) {
	b.Helper()
	evaluate[bool](b, "{"+script+"}; true")
}

func (b browser) fail(condition string) {
	b.Helper()
	b.Fatalf("want %s, but the page shows:\n%s", condition, evaluate[string](b, "document.body.innerText"))
}

// holds checks a condition in JavaScript now.
func (b browser) holds(condition string) {
	b.Helper()
	if !evaluate[bool](b, condition) {
		b.fail(condition)
	}
}

// awaits waits for a condition in JavaScript.
func (b browser) awaits(condition string) {
	b.Helper()
	for deadline := time.Now().Add(patience); !evaluate[bool](b, condition); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.fail(condition)
		}
	}
}

// has is the condition that an element has some text.
func has(id, text string) string {
	return fmt.Sprintf("document.getElementById(%q).innerText.replace(/\\s+/g, ' ').includes(%q)", id, text)
}

// shows waits for the element to have each text in turn.
func (b browser) shows(id string, texts ...string) {
	b.Helper()
	for _, text := range texts {
		b.awaits(has(id, text))
	}
}

// nextReading waits until the page has drawn another reading.
func (b browser) nextReading() {
	b.Helper()
	b.awaits("!" + has("taken", evaluate[string](b, "document.getElementById('taken').innerText")))
}

// trace presses Enter, since a reading may move the button between the aiming of a click and its arrival.
func (b browser) trace(key string) {
	b.Helper()
	box := chromedp.CSS("#key")
	b.do(chromedp.SetValue(box, key), chromedp.Focus(box), chromedp.KeyEvent(kb.Enter))
}

// A map of two ledgers has the route from the first to the second at its top right, and the route back at its bottom
// left.
const (
	routeOut  = "0.9, 0.4"
	routeBack = "0.4, 0.9"
)

// red is the condition that the map is red at a place, given as fractions of its width and height.
func red(place string) string {
	return `((x, y, map = document.getElementById("map")) =>
		map.getContext("2d").getImageData(x * map.width, y * map.height, 1, 1).data.join() == "198,47,47,255")(` +
		place + ")"
}
