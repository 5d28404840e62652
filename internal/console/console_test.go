package console_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tidewater.example/ferry/internal/cli/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }

// serve runs `ferry console` and returns the address that it prints.
func serve(o *clitest.Operator, flags ...string) string {
	o.Helper()
	cmd := o.Command(o.Context(), append([]string{"console"}, flags...)...)
	output, err := cmd.StdoutPipe()
	o.Must(err)
	o.Must(cmd.Start())
	o.Cleanup(func() { _ = cmd.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	o.Must(err)
	return strings.TrimSpace(strings.TrimPrefix(line, "Console:"))
}

type browser struct {
	*clitest.Operator
	ctx context.Context
}

func browse(o *clitest.Operator, url string) browser {
	o.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		o.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.Flag("disable-component-update", true))
	ctx, stop := context.WithTimeout(context.Background(), 3*time.Minute)
	o.Cleanup(stop)
	ctx, stop = chromedp.NewExecAllocator(ctx, options...)
	o.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	o.Cleanup(stop)
	o.Must(chromedp.Do(ctx, chromedp.Navigate(url)))
	return browser{o, ctx}
}

// shows waits for the element to have the text.
func (b browser) shows(id, want string) {
	b.Helper()
	for {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("document.getElementById(%q).textContent", id)))
		if err != nil {
			b.Fatalf("#%s never showed %q: %v", id, want, err)
		}
		if strings.Contains(text, want) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (b browser) trace(key string) {
	b.Helper()
	b.Must(chromedp.Do(b.ctx, chromedp.SetValue(chromedp.CSS("#key"), key), chromedp.Click(chromedp.CSS("#search button"))))
}

func TestItNamesAStallAPartitionAndAFrozenRoute(t *testing.T) {
	o := clitest.Running(t)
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
	o := clitest.Running(t)
	const markup = "<b>&key=#</b>"
	o.OK("call", "port/echo", "customs/echo", markup, "--key", markup)
	page := browse(o, serve(o))
	page.shows("network", o.Network().Name)
	page.trace(markup)
	page.shows("traces", markup)
	bold, err := chromedp.Run(page.ctx, chromedp.Evaluate[int]("document.querySelectorAll('b').length"))
	o.Must(err)
	if bold != 0 {
		t.Fatal("a key became markup")
	}
}

func TestAMemberSeesOnlyItsOwnCalls(t *testing.T) {
	o := clitest.Running(t)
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
	o := clitest.Running(t)
	base, token, _ := strings.Cut(serve(o), "#")
	for _, path := range []string{"api/overview", "api/trace?key=k"} {
		for offered, want := range map[string]int{"": http.StatusUnauthorized, token + "x": http.StatusUnauthorized, token: http.StatusOK} {
			request, err := http.NewRequestWithContext(o.Context(), http.MethodGet, base+path, nil)
			o.Must(err)
			request.Header.Set("Authorization", "Bearer "+offered)
			response, err := http.DefaultClient.Do(request)
			o.Must(err)
			o.Must(response.Body.Close())
			if response.StatusCode != want {
				t.Errorf("%s with the token %q: %s", path, offered, response.Status)
			}
		}
	}
}
