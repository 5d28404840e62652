package host

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAMemberCannotPublishInEveryBlock_R20(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ration recordRation
		taken := map[string]int{}
		for second := range 600 {
			ration.take("flood", func() bool { taken["flood"]++; return true })
			// Anyone can offer a forged record in a member's name, which must cost that member nothing.
			ration.take("calm", func() bool { return false })
			if second%60 == 0 {
				ration.take("calm", func() bool { taken["calm"]++; return true })
			}
			time.Sleep(time.Second)
		}
		if taken["flood"] != 32+19 || taken["calm"] != 10 {
			t.Errorf("in ten minutes the node took %v", taken)
		}
	})
}
