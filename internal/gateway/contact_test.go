package gateway

import (
	"testing"
	"time"
)

func TestProbesThatFailAtOnceStartNoOutageSoonerThanSilence(t *testing.T) {
	var failing failedProbes
	for began, passed := time.Now(), time.Duration(0); passed <= probeWait; passed += lastRetry {
		if outage := failing.add(began.Add(passed)); outage != (passed == probeWait) {
			t.Errorf("after failures for %v, there is an outage: %v", passed, outage)
		}
	}
}
