package main

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/tier"
)

func TestATestInNeitherTierIsFound(t *testing.T) {
	splits := map[string]tier.Split{"split": {Quick: []string{"TestQuick"}}}
	for test, covered := range map[tier.Test]bool{
		{Folder: "plain", Name: "TestAny", Built: true}:     true,
		{Folder: "split", Name: "TestQuick", Built: true}:   true,
		{Folder: "split", Name: "TestRan", Built: true}:     true,
		{Folder: "split", Name: "TestLeftOut", Built: true}: false,
		{Folder: "plain", Name: "TestBehindATag"}:           false,
	} {
		err := account([]tier.Test{test}, splits, map[name]bool{{"split", "TestRan"}: true})
		if (err == nil) != covered {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestOnlyAWholeRunWithoutFailuresPasses(t *testing.T) {
	event := func(action, test, output string) string {
		return fmt.Sprintf(`{"Action":%q,"Package":%q,"Test":%q,"Output":%q}`, action, module+"p", test, output)
	}
	began := event("run", "TestA", "") + event("output", "TestA/case", "log ") + event("output", "", "result")
	for _, c := range []struct {
		end, prints string
		passes      bool
	}{
		{event("pass", "TestA", "") + event("pass", "", ""), "result", true},
		{event("pass", "TestA/case", "") + event("fail", "TestA", "") + event("fail", "", ""), "log result", false},
		{event("fail", "", ""), "log result", false},
		{event("pass", "TestA", ""), "", false},
	} {
		var out strings.Builder
		ran, err := follow(strings.NewReader(began+c.end), &out)
		if (err == nil) != c.passes || out.String() != c.prints || !ran[name{"p", "TestA"}] {
			t.Errorf("%s: printed %q, saw %v, and returned %v", c.end, &out, ran, err)
		}
	}
}
