package webhook_test

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, nil) }

func secret(letter string) string {
	return "whsec_" + base64.StdEncoding.EncodeToString([]byte(strings.Repeat(letter, 32)))
}

type event struct {
	ID        string
	Type      string
	Timestamp time.Time
	Data      struct {
		Call, From, Key, Verdict, Reason, Payload, Result string
		Lane, Index                                       uint64
		Long                                              bool
		Deal                                              connect.Deal
		WasPending                                        bool   `json:"was_pending"`
		PayloadBase64                                     []byte `json:"payload_base64"`
		ResultBase64                                      []byte `json:"result_base64"`
		Attachments                                       []connect.Attachment
		ResultAttachments                                 []connect.Attachment `json:"result_attachments"`
	}
}

func (e *event) String() string {
	d := e.Data
	words := fmt.Sprintln(e.Type[5:], d.Index, d.Key, d.Verdict, d.Reason, d.Payload, d.Result)
	return strings.Join(strings.Fields(words), " ")
}

// desk is the HTTP service of customs/desk. It checks each signature, and takes each ID once.
type desk struct {
	*testnet.Net
	url, secrets string
	// meddle, if it returns true, has answered in the desk's place.
	meddle atomic.Pointer[func(http.ResponseWriter, *event) bool]

	mu    sync.Mutex
	taken map[string]bool
	lanes map[uint64][]*event
}

func newDesk(t testing.TB, more ...netfile.LedgerPlan) *desk {
	return deskOn(testnet.Start(t,
		append(more, testnet.Ledger("port"), testnet.Ledger("customs", [2]string{"desk", "worker"}))...))
}

func deskOn(n *testnet.Net) *desk {
	d := &desk{Net: n, taken: map[string]bool{}, lanes: map[uint64][]*event{}}
	d.secrets = filepath.Join(n.TempDir(), "secret")
	// The desk knows only the second of the connector's secrets, whose file is as Windows would save it.
	n.Must(os.WriteFile(d.secrets, []byte("\uFEFF"+secret("a")+"\r\n"+secret("b")+"\r\n"), 0o600))
	server := httptest.NewServer(d)
	n.Cleanup(server.Close)
	d.url = server.URL
	return d
}

func (d *desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return // The connector was killed.
	}
	verifier, _ := standardwebhooks.NewWebhook(secret("b"))
	e := &event{ID: r.Header.Get("webhook-id")}
	if err := verifier.Verify(body, r.Header); err != nil || json.Unmarshal(body, e) != nil || e.Timestamp.IsZero() {
		d.Errorf("%v: %s", err, body)
		return
	}
	if meddle := d.meddle.Load(); meddle != nil && (*meddle)(w, e) {
		return
	}
	d.mu.Lock()
	if !d.taken[e.ID] {
		d.taken[e.ID], d.lanes[e.Data.Lane] = true, append(d.lanes[e.Data.Lane], e)
	}
	d.mu.Unlock()
	vote := map[string]any{"vote": "accept", "result": "cleared"}
	switch {
	case e.Data.Long && e.Data.Deal.ID == "":
		vote["vote"] = "defer"
	case e.Data.Payload == "guns":
		vote = map[string]any{"vote": "refuse", "result": "banned"}
	case e.Data.PayloadBase64 != nil:
		vote = map[string]any{"vote": "accept", "result_base64": e.Data.PayloadBase64}
	}
	_ = json.NewEncoder(w).Encode(vote)
}

func (d *desk) interfere(meddle func(http.ResponseWriter, *event) bool) { d.meddle.Store(&meddle) }

func (d *desk) flags(more ...string) []string {
	return append([]string{
		"connect", "webhook", "customs/desk", "--dir", d.Layout.Dir, "--serve", "--url", d.url,
		"--secret-file", d.secrets,
	}, more...)
}

func (d *desk) start(name string, flags ...string) {
	p, err := d.Group.Start(launch.Spec{
		Name: name, Log: filepath.Join(d.Layout.Dir, name+".log"), Args: d.flags(flags...),
	})
	d.Must(err)
	d.Must(p.WaitReady(d.Ctx))
	d.Until("it is connected", func() bool { return strings.Contains(readLog(p), "connected") })
}

func readLog(p *launch.Process) string {
	log, _ := os.ReadFile(p.Log)
	return string(log)
}

func (d *desk) lane(lane uint64) []*event {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.lanes[lane])
}

func (d *desk) hears(lane uint64, want ...string) {
	d.Helper()
	d.Until(fmt.Sprintf("lane %d has %q", lane, want), func() bool { return len(d.lane(lane)) >= len(want) })
	if got := fmt.Sprint(d.lane(lane)); got != fmt.Sprint(want) {
		d.Fatalf("lane %d has %s, want %s", lane, got, want)
	}
}

func (d *desk) call(c *client.Client, lane uint8, payload string) *ferryv1.CallStatus {
	d.Helper()
	status, err := c.Call(d.Ctx, client.Call{From: "echo", To: "customs/desk", Lane: lane, Payload: []byte(payload)})
	d.Must(err)
	return status
}

func TestOffersVerdictsAndOutcomesAreSignedAndKeepTheirContent(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.start("hook")
	port, customs := d.Client("port"), d.Client("customs")
	d.call(port, 0, "<wheat>")
	d.hears(0, "offer 1 <wheat>", "verdict 1 executed <wheat> cleared")
	if status := d.call(port, 1, "guns"); string(status.Result) != "banned" {
		t.Errorf("the caller got %v", status)
	}
	d.hears(1, "offer 1 guns", "verdict 1 rolled_back refused banned")
	if large := strings.Repeat("\xff\x00", 128<<10); string(d.call(port, 2, large).Result) != large {
		t.Error("bytes did not come back whole")
	}
	_, err := customs.Call(d.Ctx,
		client.Call{From: "desk", To: "port/echo", Lane: 3, Key: "ask", Payload: []byte("ship")})
	d.Must(err)
	d.hears(3, "outcome 1 ask executed ship")

	_, err = port.Send(d.Ctx,
		client.Call{From: "echo", To: "customs/desk", Lane: 4, Long: true, Payload: []byte("box")})
	d.Must(err)
	d.hears(4, "offer 1 box", "verdict 1 pending box")
	d.OK("complete", "customs/desk", "port/echo", "1", "opened", "--lane", "4")
	d.hears(4, "offer 1 box", "verdict 1 pending box", "verdict 1 executed opened")
	if long := d.lane(4); !long[2].Data.WasPending || long[2].ID != "verdict_"+long[0].Data.Call {
		t.Errorf("the last verdict is %+v", *long[2])
	}
}

func TestAFailureHoldsUpOnlyItsPairAndNoRedirectIsFollowed(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the connector called an address that it was not given")
	}))
	defer elsewhere.Close()
	var asked atomic.Pointer[time.Time]
	d.interfere(func(w http.ResponseWriter, e *event) bool {
		switch {
		case e.Data.Lane == 1 && e.Type == "call.verdict":
			w.Header().Set("Location", elsewhere.URL)
			w.WriteHeader(http.StatusTemporaryRedirect)
		case e.Data.Lane == 2: // An empty 200 is no vote.
		case e.Data.Lane == 3:
			if last := asked.Swap(new(time.Now())); last != nil && time.Since(*last) < time.Second {
				t.Error("a request came before its Retry-After")
			}
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		default:
			return false
		}
		return true
	})
	d.start("hook")
	port := d.Client("port")
	d.call(port, 1, "a")
	for lane := range uint8(2) {
		_, err := port.Send(d.Ctx, client.Call{From: "echo", To: "customs/desk", Lane: 2 + lane})
		d.Must(err)
	}
	d.Eventually("doctor", "lane 1: delivering", "307", "lane 2: voting", "is no vote", "lane 3: voting", "429")
	d.call(port, 0, "b")
	d.hears(0, "offer 1 b", "verdict 1 executed b cleared")

	// The verdict outlives the connector, though the stream has passed it.
	d.Process("hook").Kill()
	d.meddle.Store(nil)
	d.Revive("hook")
	d.hears(1, "offer 1 a", "verdict 1 executed a cleared")
	d.Eventually("doctor", "Found 0 problems")
}

func TestAVerdictDoesNotOvertakeItsOffer(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	offered, free := make(chan struct{}), make(chan struct{})
	d.interfere(func(_ http.ResponseWriter, e *event) bool {
		if e.Data.Lane == 0 && e.Type == "call.offer" {
			close(offered)
			<-free
		}
		return false
	})
	d.start("hook")
	port := d.Client("port")
	saved, err := port.Send(d.Ctx, client.Call{From: "echo", To: "customs/desk"})
	d.Must(err)
	<-offered
	_, err = port.Cancel(d.Ctx, "echo", saved.Key)
	d.Must(err)
	_, err = port.Await(d.Ctx, "echo", saved)
	d.Must(err)
	d.call(port, 1, "later")
	d.hears(1, "offer 1 later", "verdict 1 executed later cleared")
	close(free)
	d.hears(0, "offer 1", "verdict 1 rolled_back cancelled")
}

var lanes = flag.Int("lanes", 8, "how many pairs carry many calls")

func (d *desk) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.taken)
}

// flood makes calls to the desk and from it. It returns when the desk has had all about them, in order for each pair.
func (d *desk) flood(each int, meanwhile func(sent int)) {
	port, customs := d.Client("port").NewSender(), d.Client("customs").NewSender()
	for i := range each {
		lane := uint8(i % *lanes)
		_, err := port.Send(d.Ctx, client.Call{From: "echo", To: "customs/desk", Lane: lane})
		d.Must(err)
		_, err = customs.Send(d.Ctx, client.Call{From: "desk", To: "port/echo", Lane: lane})
		d.Must(err)
		meanwhile(i)
	}
	d.Until("all has come", func() bool { return d.count() == 3*each })
	for lane := range uint64(*lanes) {
		last := map[string]uint64{}
		for _, e := range d.lane(lane) {
			if last[e.Type]++; e.Data.Index != last[e.Type] || last["call.verdict"] > last["call.offer"] ||
				e.Data.Reason != "" {
				d.Fatalf("lane %d had %v after %v", lane, e, last)
			}
		}
	}
}

func TestTwoCopiesDeliverEverythingInOrderThroughKillsAndErrors(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.interfere(func(w http.ResponseWriter, _ *event) bool {
		fails := rand.IntN(50) == 0
		if fails {
			w.WriteHeader(http.StatusBadGateway)
		}
		return fails
	})
	d.start("hook0")
	d.start("hook1", "--state", filepath.Join(t.TempDir(), "state"))
	d.flood(1200, func(sent int) {
		if sent%200 == 199 {
			d.Until("the desk is at work", func() bool { return d.count() > 3*sent-400 })
			d.Revive(fmt.Sprint("hook", sent/200%2))
		}
	})
}

func TestAConnectorThatCannotBeRightDoesNotStart(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.start("hook")
	d.call(d.Client("port"), 0, "a")
	weak := filepath.Join(t.TempDir(), "weak")
	d.Must(os.WriteFile(weak, []byte("whsec_c2hvcnQ="), 0o600))
	for want, flags := range map[string][]string{
		"each copy needs for itself": nil, "24 to 64": {"--secret-file", weak}, "like https": {"--url", "desk:80"},
		"--allow-http": {"--url", "http://desk.invalid"}, "--from-block": {"--state", weak + ".state"},
	} {
		d.refusesToStart(want, flags...)
	}
}

// BenchmarkBothWays has the desk serve N calls, and hear the outcomes of as many. Give N as -benchtime 100000x.
func BenchmarkBothWays(t *testing.B) {
	d := newDesk(t)
	d.start("hook")
	n := 0
	for t.Loop() {
		n++
	}
	began := time.Now()
	d.flood(n, func(int) {})
	t.ReportMetric(float64(n)/time.Since(began).Seconds(), "calls/s/way")
}
