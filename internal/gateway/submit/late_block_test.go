package submit

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// The pace from before the load says nothing of it, and the first block after a pause has only the calls that had
// reached it. Neither shows that the ledger is short of room or CPU.
func TestAPauseAsALoadBeginsRefusesNothingR8(t *testing.T) {
	const calm, seconds, rate = 3, 30, 500
	for pause := 2; pause <= 8; pause++ {
		synctest.Test(t, func(t *testing.T) {
			l := &slotLedger{capacity: 20000, blockSteps: 20000, crowded: map[int]int{calm + pause + 1: 450}}
			l.paused = map[int]bool{}
			for slot := range pause {
				l.paused[calm+1+slot] = true
			}
			box := NewMailbox(new(Usage))
			l.run(t, 0, seconds, func(tick int, send func(*Mailbox, string, int)) {
				if since := time.Duration(tick) * time.Millisecond; tick%50 == 0 ||
					since >= calm*time.Second && tick%(1000/rate) == 0 {
					send(box, "steady", 1)
				}
			})
			refused := slices.DeleteFunc(box.Take(), func(r Reply) bool { return r.Failure == nil })
			if saved := len(l.late["steady"]); len(refused) > 0 || saved < rate*(seconds-calm-2) {
				t.Errorf("after a pause of %d s it refused %d calls and saved %d", pause, len(refused), saved)
			}
		})
	}
}
