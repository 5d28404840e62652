package host

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// R22. The root is made on day 0 and lasts until day 15. Its peer would renew it on day 5.
func TestARootThatIsNotRenewedIsNamedDaysBeforeItExpires(t *testing.T) {
	day := func(n float64) time.Time { return time.Unix(1e9+int64(n*86400), 0) }
	for _, c := range []struct {
		name       string
		receivedMs int64
		now        float64
		want       ledgerv1.Trouble
	}{
		{"idle until its renewal", day(0).UnixMilli(), 5.1, ledgerv1.Trouble_TROUBLE_UNSPECIFIED},
		{"idle and not renewed", day(0).UnixMilli(), 7.6, ledgerv1.Trouble_TROUBLE_EXPIRING_TRUST_ROOT},
		{"cut off just before its renewal", day(5).UnixMilli(), 10.1, ledgerv1.Trouble_TROUBLE_EXPIRING_TRUST_ROOT},
		{"a new peer", 0, 11.9, ledgerv1.Trouble_TROUBLE_UNSPECIFIED},
		{"a peer that never sent anything", 0, 12.1, ledgerv1.Trouble_TROUBLE_EXPIRING_TRUST_ROOT},
		{"too late", day(5).UnixMilli(), 15.1, ledgerv1.Trouble_TROUBLE_EXPIRED_TRUST_ROOT},
	} {
		if got := rootTrouble(day(c.now), day(15), c.receivedMs); got != c.want {
			t.Errorf("%s: %v, want %v", c.name, got, c.want)
		}
	}
}
