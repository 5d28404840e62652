package comet

import (
	"bytes"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

func TestAnAnswerHasOnlyWhatTheRequestDoesNotList(t *testing.T) {
	proposals, votes := map[int32]offer{}, []decide.Vote{}
	for round := range int32(50) {
		m := newManifest(2, time.Unix(int64(round), 0), broker.Proposal{}, encodedRiders{})
		proposals[round] = offer{candidate: decisionOf(m.extended(nil, false))}
		votes = append(votes, decide.Vote{Step: decide.Step{Height: 2, Round: round}, Signature: []byte{byte(round)}})
	}
	listed := listing(proposals, votes)
	// The second vote in a place must still travel, since a lock may rest on it.
	second := votes[7]
	second.Block.Parts = 1
	proposals[50], votes = proposals[0], append(votes, second)

	lacking := unlisted(listed, proposals, votes)
	if len(lacking) != 2 || !bytes.Equal(lacking[0].body, proposals[50].encode()) ||
		!bytes.Equal(lacking[1].body, bft.EncodeVote(second)) {
		t.Errorf("the answer is %v", lacking)
	}
	for _, listsNothing := range [][]byte{nil, listed[:fingerprintBytes-1]} {
		if all := unlisted(listsNothing, proposals, votes); len(all) != 102 {
			t.Errorf("a request with %d bytes gets %d of 102 messages", len(listsNothing), len(all))
		}
	}
}
