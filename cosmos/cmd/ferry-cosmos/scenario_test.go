package main

import "testing"

// The harness checks every call of the scenario against the promises, and fails if one is broken or unresolved.
func TestScenarioWithEveryEngine(t *testing.T) {
	t.Log(ferry(t, "bench", "../../scenarios/mixed.toml"))
}
