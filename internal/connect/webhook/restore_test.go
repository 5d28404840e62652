package webhook_test

import (
	"net/http"
	"strings"
	"testing"

	"tidewater.example/ferry/client"
)

func TestARestoredServiceGetsNoOfferBeforeAllThatItHasLost(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.start("hook", "--from-block", "1")
	port := d.Client("port")
	d.call(port, 0, "crate")
	_, err := d.Client("customs").Call(d.Ctx, client.Call{From: "desk", To: "port/echo", Lane: 2, Key: "ask"})
	d.Must(err)
	d.hears(0, "offer 1 crate", "verdict 1 executed crate cleared")
	d.Process("hook").Kill()
	d.forget()
	fail := func(kinds map[string]bool) {
		d.interfere(func(w http.ResponseWriter, e *event) bool {
			if e.Type == "call.offer" && len(d.lane(0))+len(d.lane(2)) < 2 {
				t.Error("a new call was offered before the service had all that it had lost")
			} else if kinds[e.Type] {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return kinds[e.Type]
		})
	}
	fail(map[string]bool{"call.verdict": true, "call.outcome": true})
	d.Revive("hook")
	_, err = port.Send(d.Ctx, client.Call{From: "echo", To: "customs/desk", Lane: 1})
	d.Must(err)
	d.Until("the call waits", func() bool { return t.Failed() || d.doctorSays("no call is offered until") })

	// The replay outlasts a start without the flag, and the outcomes count too.
	d.Process("hook").Kill()
	fail(map[string]bool{"call.outcome": true})
	d.start("again")
	d.hears(0, "verdict 1 executed crate cleared")
	d.Until("the call still waits", func() bool {
		return t.Failed() || d.doctorSays("no call is offered until") && !d.doctorSays("from port/echo lane 0")
	})
	fail(nil)
	d.call(port, 3, "new")
	d.Until("the replay is over", func() bool { return !d.doctorSays("no call is offered until") })
}

// holdVotes has another copy accept two calls that the desk would refuse, and holds its votes up. release gives them to
// the ledger.
func (d *desk) holdVotes() (held []client.Saved, release func()) {
	port := d.Client("port")
	release = d.HoldVotes("customs", "desk", func(lane uint8) {
		if lane == 2 {
			d.call(port, 2, "")
			return
		}
		guns := client.Call{From: "echo", To: "customs/desk", Lane: lane, Payload: []byte("guns")}
		saved, err := port.Send(d.Ctx, guns)
		d.Must(err)
		held = append(held, saved)
	})
	return held, release
}

// The service's data had reserved for two calls, and the data that is put back refuses them.
func TestNoVoteOfALostServiceCountsAfterAStartFromABlock(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	held, release := d.holdVotes()
	d.start("hook", "--from-block", "1")
	release()
	for _, saved := range held {
		status, err := d.Client("port").Await(d.Ctx, "echo", saved)
		if d.Must(err); string(status.Result) != "banned" {
			t.Errorf("a lost vote has decided a call: %v", status)
		}
	}
}

func TestAStartThatIsRefusedVoidsNoVoteOfAnotherCopy(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	held, release := d.holdVotes()
	d.refusesToStart("has no record of them")
	d.refusesToStart("is too high", "--from-block", "1000000")
	release()
	d.start("hook", "--from-block", "1")
	for _, saved := range held {
		status, err := d.Client("port").Await(d.Ctx, "echo", saved)
		if d.Must(err); string(status.Result) == "banned" {
			t.Errorf("the other copy's vote did not count: %v", status)
		}
	}
}

func (d *desk) doctorSays(text string) bool {
	out, said, _ := d.Try("doctor")
	return strings.Contains(out+said, text)
}
