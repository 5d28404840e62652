package console

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestAQuietRouteHasAListOfCallees(t *testing.T) {
	source := &inspect.RouteSource{Recent: &inspect.Recent{Hour: inspect.Ended{Calls: 1}}}
	now := &inspect.Snapshot{Routes: []inspect.Route{{From: "port", To: "customs", Source: source}}}
	sent, err := json.Marshal(callsOf(now, []cell{{From: "port", To: "customs"}})[0])
	if err != nil {
		t.Fatal(err)
	}
	var wrong error
	if strings.Contains(string(sent), `"callees":null`) {
		wrong = errors.New("the page is sent null where it draws a list")
	}
	openbug.Shows(t, "The console freezes on a quiet route", wrong)
}
