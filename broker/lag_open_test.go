package broker_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestR8PairsWhoseAnswersOnlyTakeLongerAreSoonLetGo(t *testing.T) {
	const rate, risen, seconds = 200, 28, 48
	f := newFixture(t, brokertest.Terms())
	var receipts [][][]byte
	refused := 0
	for second := range seconds {
		f.b.Receive(f.a)
		receipts = append(receipts, f.b.Pending(f.a))
		// From the tenth second on, receipts take half a second longer in each, up to nine.
		delay := (min(max(second, 10), risen) - 10) / 2
		calls := f.echoes(rate)
		for i := range calls {
			calls[i].Lane = uint8(i)
		}
		results := f.a.Step(append(receipts[second-delay], f.a.Sign("gateway", calls...))...).Results
		if second >= seconds-10 {
			refused += rate - saved(results)
		}
	}
	var wrong error
	if refused > 0 {
		wrong = fmt.Errorf("%d of %d calls were refused 10 to 20 s after the delay had settled", refused, 10*rate)
	}
	openbug.Shows(t, "A callee whose delay creeps up is taken for overloaded", wrong)
}
