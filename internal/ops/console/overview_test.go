package console

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/ops/inspect"
)

func TestManyStalledLanesHideNoOtherProblem(t *testing.T) {
	findings := append(slices.Repeat([]inspect.Finding{{Kind: inspect.StalledPair}}, 250),
		inspect.Finding{Kind: inspect.LostRedundancy})
	o := summarize(new(inspect.Snapshot), new(inspect.Snapshot), inspect.Diagnosis{Findings: findings})
	if len(o.Findings) != 4 || o.Findings[3].Kind != inspect.LostRedundancy || o.More[inspect.StalledPair] != 247 {
		t.Errorf("the page gets %d findings, and is told of %v more", len(o.Findings), o.More)
	}
}

// hubOf is what a hub sees of so many members. The calls to the last but one are late, and to the last rolled back.
func hubOf(members int) *inspect.Snapshot {
	s := &inspect.Snapshot{Network: "large", Ledgers: []inspect.Ledger{{Name: "hub", Own: true, CoveredMS: 3_600_000}}}
	for i := range members {
		name, recent := fmt.Sprintf("member-%03d", i), &inspect.Recent{TargetMS: 5000}
		recent.Hour = inspect.Ended{Calls: uint64(1000 - i), Timed: uint64(1000 - i)}
		switch i {
		case members - 2:
			recent.Hour.Late = 70
		case members - 1:
			recent.Hour.RolledBack = recent.Hour.Calls
		}
		s.Ledgers = append(s.Ledgers, inspect.Ledger{Name: name})
		s.Routes = append(s.Routes, inspect.Route{From: "hub", To: name, Source: &inspect.RouteSource{Recent: recent}})
	}
	return s
}

func TestTheWorstOfManyRoutesComeFirst(t *testing.T) {
	s := hubOf(300)
	o := summarize(s, s, inspect.Diagnosis{Findings: []inspect.Finding{
		{Kind: inspect.UnansweredPair, From: "hub", To: "member-150"},
	}})
	var got []string
	for _, route := range o.Calls[:4] {
		got = append(got, route.To)
	}
	if want := []string{"member-150", "member-299", "member-298", "member-000"}; !slices.Equal(got, want) {
		t.Errorf("the routes begin with %v, want %v", got, want)
	}
}
