package adapter

import (
	"math"
	"testing"
	"time"
)

func TestFundsAreLowTwoDaysBeforeTheyEnd(t *testing.T) {
	for name, c := range map[string]struct {
		balance func(hour float64) float64
		// firstLow is the first hour with a warning, or 0 for none in 100.
		firstLow float64
	}{
		"idle":            {func(float64) float64 { return 10 }, 0},
		"no fees":         {func(float64) float64 { return math.Inf(1) }, 0},
		"a trickle":       {func(hour float64) float64 { return 10.5 - hour/64 }, 33},
		"steady":          {func(hour float64) float64 { return 10_050 - 100*hour }, 53},
		"busy after idle": {func(hour float64) float64 { return 10_000 - 1000*max(0, hour-90) }, 91},
		"paid in daily":   {func(hour float64) float64 { return 10_000 - 100*math.Mod(hour, 24) }, 0},
	} {
		var spent spending
		var firstLow float64
		for hour := 1.0; hour <= 100 && firstLow == 0; hour++ {
			if spent.runsLow(funds{time.Unix(int64(hour*3600), 0), c.balance(hour)}) {
				firstLow = hour
			}
		}
		if firstLow != c.firstLow {
			t.Errorf("%s: the first warning is at hour %v, want %v", name, firstLow, c.firstLow)
		}
	}
}

func TestAPaymentEndsTheWarningThatAWithdrawalBegan(t *testing.T) {
	var spent spending
	for second, step := range []struct {
		balance float64
		low     bool
	}{{1e9, false}, {20, true}, {1000, false}} {
		if spent.runsLow(funds{time.Unix(int64(second), 0), step.balance}) != step.low {
			t.Errorf("at a balance of %v, want low = %t", step.balance, step.low)
		}
	}
}
