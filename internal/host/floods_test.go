package host

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestManyFloodsOfSlowSendsLeaveAQuietServiceItsTurn(t *testing.T) {
	h, refused := newTimed(t), 0
	send := func(height uint64, service string) bool {
		if h.allow(height, broker.Work{Service: service, Send: true}) == broker.Spent {
			return false
		}
		h.ran(height, service, "Send", 1, 50*time.Millisecond)
		return true
	}
	const floods, blocks, quietEvery = 8, 80, 4
	h.ran(1, "quiet", "Send", 20, 50*time.Millisecond)
	for flood := range floods {
		h.ran(1, fmt.Sprint(flood), "Send", 20, 50*time.Millisecond)
	}
	for height := uint64(2); height <= blocks; height++ {
		for call := range 2 * floods {
			send(height, fmt.Sprint((call+int(height))%floods))
		}
		if height%quietEvery == 0 && !send(height, "quiet") {
			refused++
		}
	}
	var wrong error
	if refused > blocks/quietEvery/4 {
		wrong = fmt.Errorf("%d of its %d calls are refused", refused, blocks/quietEvery)
	}
	openbug.Shows(t, "Floods through many slow Send handlers crowd out a quiet one", wrong)
}
