package webhook_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestNoCallIsExecutedWhoseVerdictTheServiceCannotTake(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	limited := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 100<<10 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		d.ServeHTTP(w, r)
	}))
	t.Cleanup(limited.Close)
	d.url = limited.URL
	d.start("hook")
	port := d.Client("port")

	// The desk returns bytes as their result, so this verdict would be twice its offer.
	if status := d.call(port, 0, strings.Repeat("\xff", 60<<10)); !strings.Contains(string(status.Result), "verdict") {
		t.Fatalf("the call is %v, with %.80q", status.Verdict, status.Result)
	}
	markup := strings.Repeat("<a>&", 20<<10)
	d.call(port, 0, markup)
	d.Until("both calls have their verdicts", func() bool { return len(d.lane(0)) == 4 })
	if refused, executed := d.lane(0)[1].Data, d.lane(0)[3].Data; refused.Verdict != "rolled_back" ||
		executed.Verdict != "executed" || executed.Payload != markup {
		t.Errorf("the verdicts are %s and %s", refused.Verdict, executed.Verdict)
	}
}

func TestAnOutcomeThatIsTooLargeForTheServiceHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	var refusals atomic.Int64
	d.interfere(func(w http.ResponseWriter, e *event) bool {
		large := len(e.Data.Result) > 100<<10
		if large {
			refusals.Add(1)
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
		return large
	})
	d.start("hook")
	for _, size := range []int{200 << 10, 1} {
		call := client.Call{From: "desk", To: "port/echo", Payload: []byte(strings.Repeat("a", size))}
		_, err := d.Client("customs").Call(d.Ctx, call)
		d.Must(err)
	}
	d.Until("one is taken, or the first repeated", func() bool { return len(d.lane(0)) > 0 || refusals.Load() > 4 })
	var wrong error
	if len(d.lane(0)) == 0 {
		wrong = errors.New("the second outcome waits")
	}
	openbug.Shows(t, "A result that is too large for a webhook's service holds up its pair", wrong)
}
