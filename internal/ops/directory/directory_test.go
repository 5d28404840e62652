package directory

import (
	"testing"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/member"
)

// R20: one node of four cannot approve a member or a key, however often it repeats itself.
func TestRecordNeedsOverAThirdOfTheNodes(t *testing.T) {
	encode := func(name string, key byte, number uint64) []byte {
		return (&member.Record{Name: name, Key: [32]byte{key}, Number: number}).Encode()
	}
	older, later, forged, stranger := encode("bank", 1, 1), encode("bank", 1, 2), encode("bank", 2, 3),
		encode("stranger", 3, 1)
	for want, said := range map[uint64][][][]byte{
		1: {{forged, forged, stranger, stranger}, {older}, {older}, {later}},
		2: {{older}, {older}, {later}, {later}},
	} {
		var answers Answers
		answers.set = light.Named("a", "b", "c", "d")
		for _, records := range said {
			answers.seated = append(answers.seated, &memberv1.ExchangeResponse{Records: records})
		}
		if got := answers.Records(); len(got) != 1 || got[0].Number != want {
			t.Errorf("got %v, want record %d of bank alone", got, want)
		}
	}
}

func TestOneSeatsClockMakesNoTimeCome(t *testing.T) {
	for want, clocks := range map[int64][]int64{7: {5, 900, 7, 0}, 0: {900, 0, 0, 0}} {
		var answers Answers
		answers.set = light.Named("a", "b", "c", "d")
		for _, ms := range clocks {
			answers.seated = append(answers.seated, &memberv1.ExchangeResponse{ClockUnixMs: ms})
		}
		if got := answers.Clock(); max(got.UnixMilli(), 0) != want {
			t.Errorf("clocks %v give %v, want %d", clocks, got, want)
		}
	}
}
