package event

import "testing"

func TestABlockListsItsLongCallsAndOneWithNoListDoesNotSay(t *testing.T) {
	var list LongList
	var verdicts []byte
	if notices := list.AppendTo(nil, nil); len(notices) > 0 || LongsIn(notices).At(0) != nil {
		t.Error("a block with no worker's call has a list")
	}
	const kinds = "-LsL-sL" // Another kind of verdict, a long call, a short one.
	for i, kind := range kinds {
		if kind != '-' {
			list.Add(verdicts, kind == 'L')
		}
		verdicts = (&Verdict{Payload: make([]byte, 50*i)}).AppendTo(verdicts)
	}
	longs := LongsIn(list.AppendTo(nil, verdicts))
	for i, kind := range kinds {
		if got := longs.At(uint64(i)); got == nil || *got != (kind == 'L') {
			t.Errorf("verdict %d is not listed as %c", i, kind)
		}
	}
}
