package ledger

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func incomingCall(index uint64, payload []byte) []*ledgerv1.IncomingCall {
	return []*ledgerv1.IncomingCall{{Call: &ferryv1.WaitingCall{Index: index, Payload: payload}}}
}

func TestALiarCanNeitherMakeUpAnIncomingCallNorCrowdOneOutW7(t *testing.T) {
	const liar = 0
	all, two := make(echoes, 4), func(nodes []int) bool { return len(nodes) >= 2 }
	agreed := all.add(1, incomingCall(1, []byte("wheat")), two)
	for index := range uint64(100) {
		for range 2 {
			agreed = append(agreed, all.add(liar, incomingCall(index, make([]byte, 1<<20)), two)...)
		}
	}
	if kept := len(all[liar].young) + len(all[liar].old); len(agreed) > 0 || kept > 2*unechoedBytes>>20 {
		t.Fatalf("%d calls are agreed, and %d of the liar's kept", len(agreed), kept)
	}
	if agreed = all.add(2, incomingCall(1, []byte("wheat")), two); len(agreed) != 1 {
		t.Errorf("two sound nodes agree on %v", agreed)
	}
}
