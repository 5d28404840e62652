package handlers

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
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
	if refused > blocks/quietEvery/4 {
		t.Errorf("%d of its %d calls are refused", refused, blocks/quietEvery)
	}
}

// The floods come in one order in every block, each with all its calls together.
func TestEachFloodOfSlowSendsHasTurnsAndAQuietServiceToo(t *testing.T) {
	const floods, blocks, quietEvery, each = 8, 80, 4, 50 * time.Millisecond
	h, served := newTimed(t), map[int]int{}
	for service := range floods + 1 {
		h.ran(1, fmt.Sprint(service), "Send", 20, each)
	}
	for height := uint64(2); height <= blocks; height++ {
		for service := range floods + 1 {
			work := broker.Work{Service: fmt.Sprint(service), Send: true}
			for (service < floods || height%quietEvery == 0 && h.timings[work].height < height) &&
				h.allow(height, work) != broker.Spent {
				h.ran(height, work.Service, "Send", 1, each)
				served[service]++
			}
		}
		if h.height == height && h.slowSends > h.share/2+each {
			t.Fatalf("slow Sends take %v of block %d", h.slowSends, height)
		}
	}
	for service := range floods + 1 {
		if served[service] < blocks/quietEvery*3/4 {
			t.Fatalf("the services have had %v runs", served)
		}
	}
}

// A round takes two blocks, and the quiet call may come last in either.
func TestAQuietServiceThatSatOutARoundOfFloodsHasItsRun(t *testing.T) {
	const floods, blocks, each = 8, 80, 56 * time.Millisecond
	for _, quietEvery := range []uint64{4, 5} {
		for offset := range quietEvery {
			h := newTimed(t)
			for service := range floods + 1 {
				h.ran(1, fmt.Sprint(service), "Send", 20, each)
			}
			for height := uint64(2); height <= blocks; height++ {
				for service := range floods {
					for h.allow(height, broker.Work{Service: fmt.Sprint(service), Send: true}) != broker.Spent {
						h.ran(height, fmt.Sprint(service), "Send", 1, each)
					}
				}
				quiet := broker.Work{Service: fmt.Sprint(floods), Send: true}
				if height%quietEvery != offset {
					continue
				} else if h.allow(height, quiet) != broker.Spent {
					h.ran(height, quiet.Service, "Send", 1, each)
				} else if height > 2*quietEvery {
					t.Fatalf("a service that calls once in %d blocks is refused in block %d", quietEvery, height)
				}
			}
		}
	}
}

// A proposer's pool holds whole runs, so it is spent a little before its time is.
func TestFloodsThatSpentAProposersPoolSitOutTheNextBlock(t *testing.T) {
	const floods, inPool, each = 8, 4, 56 * time.Millisecond
	h := newTimed(t)
	for service := range floods {
		h.ran(1, fmt.Sprint(service), "Send", 20, each)
	}
	for service := range inPool {
		h.ran(5, fmt.Sprint(service), "Send", 1, each)
	}
	for service := range floods {
		timing := h.timings[broker.Work{Service: fmt.Sprint(service), Send: true}]
		if runs := h.findTurns(6).runs(timing, h.inShare(timing)); (runs == 0) != (service < inPool) {
			t.Errorf("service %d may have %d runs", service, runs)
		}
	}
}
