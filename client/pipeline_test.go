package client

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// A call that named a saved one would be out of order for ever, once the ledger had forgotten that one's key.
func TestAResendNamesNoCallThatIsKnownToBeSavedR7(t *testing.T) {
	refused := &ferryv1.Answer{
		Fate: ferryv1.Fate_FATE_REFUSED, Failure: &ferryv1.Failure{Cause: ferryv1.Cause_CAUSE_WITHDRAWN},
	}
	for answer, want := range map[*ferryv1.Answer]string{{Fate: ferryv1.Fate_FATE_SAVED}: "", refused: "first"} {
		l := newPipeline(new(Client))
		sender := &Sender{calls: l, chains: map[pairName]*chain{}}
		for _, key := range []string{"first", "second", "third"} {
			if _, err := sender.Send(t.Context(), Call{To: "bank/echo", Key: key}); err != nil {
				t.Fatal(err)
			}
		}
		flights, _ := l.take()
		l.answer(flights[0], answer)
		l.rewind(nil)
		flights, _ = l.take()
		if second, third := flights[0].message(), flights[1].message(); second.After != want ||
			third.After != "second" {
			t.Errorf("after %v, the client resends %v and %v", answer, second, third)
		}
	}
}
