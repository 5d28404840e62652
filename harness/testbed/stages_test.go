package testbed

import (
	"strings"
	"testing"
)

func TestStagesAreReadFromANodesMetrics(t *testing.T) {
	stages, err := parseStages(strings.NewReader(`# HELP ferry_comet_decide_seconds_sum is not a figure.
ferry_comet_decide_seconds_bucket{ledger="a b",le="0.5"} 7
ferry_comet_decide_seconds_sum{ledger="a b"} 1.5
ferry_comet_decide_seconds_count{ledger="a b"} 8

ferry_offsite_copy_seconds_count 1e+06
`))
	if err != nil || stages != (Stages{Deciding: {8, 1.5}, Copying: {Count: 1e6}}) {
		t.Errorf("got %v, %v", stages, err)
	}
}
