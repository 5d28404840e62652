package webhook_test

import (
	"net/http"
	"testing"
	"time"

	"tidewater.example/ferry/client"
)

func TestASlowServicesBacklogShowsInDoctorAndMetrics(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.interfere(func(http.ResponseWriter, *event) bool { time.Sleep(time.Second); return false })
	d.start("hook")
	customs := d.Client("customs")
	for range 60 {
		_, err := customs.Send(d.Ctx, client.Call{From: "desk", To: "port/echo"})
		d.Must(err)
	}
	d.Eventually("doctor", "customs/desk to port/echo lane 0: lag: its next event has waited for over")
	lag, waiting := d.Metric("hook", "ferry_connector_lag_seconds"), d.Metric("hook", "ferry_connector_waiting_events")
	if lag < 10 || waiting < 1 {
		t.Errorf("%v events wait, the oldest for %v s", waiting, lag)
	}
}
