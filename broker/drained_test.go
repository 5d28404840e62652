package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// Only one leg hears the source's commit. The other aborts in silence once it has settled, and then retires.
func TestR21AMemberCannotLeaveWhileAnotherLegNeedsItsWord(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	locked, leaving := f.legs[0], f.legs[1]
	f.codes(f.source.Do(f.deal("ok", "ok")), event.Saved)
	f.rounds(2, f.all...)
	locked.Receive(f.source)
	for _, l := range f.legs {
		f.settle(l, f.source.Name)
	}
	f.wait(2 * time.Minute)
	f.rounds(3, leaving)
	f.tidy(leaving)

	f.admin(locked, registry.Change{SetMember: recordOf(leaving.Name, leaving.Name, 1, member.Retiring)})
	f.equal(locked.View().Drained(leaving.Name), false)
	f.rounds(4, f.legs...)
	f.tidy(locked)
	f.equal(locked.View().Drained(leaving.Name), true)
}
