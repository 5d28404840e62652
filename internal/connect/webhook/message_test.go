package webhook

import (
	"bytes"
	"encoding/base64"
	"math"
	"slices"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func TestAVoteHasTheResultThatWasMeantOrIsNoVote(t *testing.T) {
	for answer, want := range map[string]string{
		`{"vote": "accept", "result": "", "result_base64": "AP8="}`: "\x00\xff",
		`{"vote": "accept", "result": "ok", "result_base64": null}`: "ok",
		`{"vote": "refuse", "result": "no", "trace": 7}`:            "no",
		"\uFEFF" + `{"vote": "accept", "result": "prüf"}`:           "prüf",
		`{"Vote": "accept", "Result": "\ud83d\udea2 \ufffd"}`:       "\U0001F6A2 \uFFFD",
		`{"vote": "defer"}`:                                            "",
		`{"vote": "defer", "ticket": 1}`:                               "",
		`{"vote": "accept", "result": "", "request_id": "r1"}`:         "",
		`{"vote": "accept", "resultBase64": null, "result_code": "7"}`: "",
	} {
		if vote, err := parseVote(new(ferryv1.Offer), []byte(answer)); err != nil || string(vote.Result) != want {
			t.Errorf("%s gave %q and %v", answer, vote.Result, err)
		}
	}
	for _, answer := range []string{
		`{"vote": "accept", "result": "a", "result_base64": "AP8="}`, `{"vote": "accept", "resultBase64": "AP8="}`,
		"{\"vote\": \"accept\", \"result\": \"pr\xfcf\"}", `{}`, ``,
		`{"vote": "accept", "result": "M\udcfchle"}`, `{"vote": "refuse", "result": "cut \ud83d"}`,
		`{"vote": "refuse", "vote": "accept"}`, `{"vote": "accept", "result": "a", "Result": "b"}`,
	} {
		if vote, err := parseVote(new(ferryv1.Offer), []byte(answer)); err == nil {
			t.Errorf("%s is a vote, with %q", answer, vote.Result)
		}
	}
}

func TestSecretsAreReadAsToolsAndPeopleWriteThem(t *testing.T) {
	long, short := bytes.Repeat([]byte("l"), 64), bytes.Repeat([]byte("s"), 48)
	a, b := base64.StdEncoding.EncodeToString(long), base64.StdEncoding.EncodeToString(short)
	keys, err := ParseSecrets("# since May\nwhsec_" + a[:76] + "\r\n" + a[76:] + "\n\nwhsec_" + b + " # old\n" + b)
	if err != nil || !slices.EqualFunc(keys, [][]byte{long, short, short}, bytes.Equal) {
		t.Errorf("got %q and %v", keys, err)
	}
	if _, err := ParseSecrets("whsec_" + a + "\nthe new one"); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("a note gave %v", err)
	}
}

func TestACallThatWasPassedOverIsNotOfferedAfterALaterOne(t *testing.T) {
	var p pair
	p.decided.Store(1)
	for i, index := range []uint64{1, 2, 5, 2, 3, 5, 6} {
		if admitted, want := p.admit(index) == "", index != 1 && index != 3; admitted != want {
			t.Errorf("offer %d, of call %d, was admitted: %v", i, index, admitted)
		}
	}
}

func TestAPeersDeadlineIsKeptToWhatCanBeWritten(t *testing.T) {
	for ms, want := range map[int64]string{math.MaxInt64: "9999-12-31", math.MinInt64: "1970-01-01"} {
		m := new(Config).offerMessage(new(ferryv1.Pair), &ferryv1.Offer{DeadlineUnixMs: ms})
		if !bytes.Contains(m.body, []byte(want)) {
			t.Errorf("the offer is %s", m.body)
		}
	}
}
