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

func TestASlowSyncStartsNoOutage(t *testing.T) {
	var failing failedProbes
	for began, sync := time.Now(), outageGrace; sync <= 10*time.Second; sync += lastRetry {
		if outage := failing.addBehind(began.Add(sync)); outage != (sync == 10*time.Second) {
			t.Errorf("after a sync of %v, there is an outage: %v", sync, outage)
		}
	}
}
