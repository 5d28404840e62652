package judge_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/enginesim/judge"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// expect takes an empty symptom to mean no error.
func expect(t *testing.T, err error, symptom string) {
	t.Helper()
	if (err == nil) != (symptom == "") || err != nil && !strings.Contains(err.Error(), symptom) {
		t.Errorf("got %v, want %q", err, symptom)
	}
}

// A step of a script is validators, a kind, a round and a block, with - for nothing.
func TestBallots(t *testing.T) {
	const locked = "012 prevote 0 A, 0 precommit 0 A, "
	for script, symptom := range map[string]string{
		"012 prevote 0 A, 012 precommit 0 A, 0123 signature 0 X":                 "",
		"0 prevote 0 A, 0 prevote 0 -":                                           "signed twice",
		"0 proposal 1 A, 0 proposal 1 B":                                         "signed twice",
		"3 lies 0 -, 3 prevote 0 A, 3 prevote 0 B, 3 precommit 0 B":              "",
		"0 prevote 0 A, 0 forgets 0 -, 0 prevote 0 B":                            "",
		"0 prevote 0 A, 0 forgets 0 -, 0 prevote 0 B, 0 prevote 0 A":             "signed twice",
		"0 prevote 0 A, 1 ends 0 -, 0 prevote 0 B":                               "signed twice",
		"0 prevote 0 A, 0 forgets 0 -, 0 prevote 0 A, 1 ends 0 -, 0 prevote 0 B": "",
		"0 signature 0 X, 0 forgets 0 -, 0 signature 0 Y":                        "signed twice",
		"0 signature 0 X, 1 signature 0 Y":                                       "two blocks",
		"01 prevote 0 A, 2 prevote 1 A, 0 precommit 0 A":                         "no quorum of prevotes",
		"12 prevote 0 A, 0 precommit 0 A":                                        "",
		"12 prevote 0 A, 0 prevote 0 -, 0 precommit 0 A":                         "no quorum of prevotes",
		"012 prevote 0 A, 01 precommit 0 A, 0 signature 0 X":                     "no quorum of precommits",
		locked + "0 prevote 1 A":                                                 "",
		locked + "0 prevote 1 B":                                                 "broke its lock",
		locked + "0 prevote 1 -":                                                 "broke its lock",
		locked + "0 prevote 1 A, 123 prevote 1 -, 0 prevote 2 B":                 "",
		locked + "0 prevote 1 B, 123 prevote 2 B":                                "broke its lock",
		locked + "0 loses 0 -, 0 prevote 1 B":                                    "",
		"0 loses 0 -, " + locked + "0 prevote 1 B":                               "broke its lock",
		locked + "0 prevote 1 A, 1 prevote 1 -, 23 prevote 1 B, 0 prevote 2 B":   "broke its lock",
	} {
		t.Run(script, func(t *testing.T) {
			ballots := judge.NewBallots(4)
			var broken error
			for step := range strings.SplitSeq(script, ", ") {
				broken = errors.Join(broken, perform(ballots, strings.Fields(step)))
			}
			expect(t, errors.Join(broken, ballots.Justified()), symptom)
		})
	}
}

func perform(ballots *judge.Ballots, step []string) (broken error) {
	for _, digit := range step[0] {
		round := int64(step[2][0] - '0')
		place := judge.Place{Validator: int(digit - '0'), Height: 1, Round: round, Kind: judge.Kind(step[1])}
		switch step[1] {
		case "lies":
			ballots.Excuse(place.Validator)
		case "loses":
			ballots.LoseData(place.Validator)
		case "forgets":
			ballots.LoseSignatures(place.Validator)
		case "ends":
			ballots.LoseMemory()
		default:
			broken = errors.Join(broken, ballots.See(judge.Vote{Place: place, Block: strings.Trim(step[3], "-")}))
		}
	}
	return broken
}

func TestBlocks(t *testing.T) {
	var keys []ed25519.PrivateKey
	var public []ed25519.PublicKey
	for range 4 {
		key := identity.NewKey()
		keys, public = append(keys, key), append(public, key.Public().(ed25519.PublicKey))
	}
	block := func(commitment byte, signers []ed25519.PrivateKey) *ledgerv1.Block {
		header := quorum.Header{Height: 1, TimeMs: 5, Commitment: [32]byte{commitment}}
		attestation, err := quorum.Attest(quorum.Root(public), signers, header)
		expect(t, err, "")
		return &ledgerv1.Block{Height: 1, TimeUnixMs: 5, Attestation: append([]byte{0}, attestation...)}
	}
	blocks := judge.NewBlocks([][]byte{public[0], public[1], public[2], public[3]})
	expect(t, blocks.See(1, block(1, keys[:3])), "")
	expect(t, blocks.See(1, block(1, keys[1:])), "")
	expect(t, blocks.See(2, block(1, keys)), "in place of")
	expect(t, blocks.See(1, block(2, keys)), "two blocks")

	altered, short, late := block(1, keys), block(1, keys), block(1, keys)
	altered.Results, short.Attestation, late.TimeUnixMs = []byte{1}, short.Attestation[:len(short.Attestation)-1], 6
	expect(t, blocks.See(1, altered), "two blocks")
	expect(t, blocks.See(1, short), "without a quorum")
	expect(t, blocks.See(1, late), "without a quorum")

	public = public[:3]
	expect(t, blocks.See(1, block(1, keys)), "without a quorum")
	blocks.Rotate([][]byte{public[0], public[1], public[2]})
	expect(t, blocks.See(1, block(1, keys)), "handed over")
}

func TestCalls(t *testing.T) {
	outcome := func(key string, index, runs uint64) *ferryv1.Outcome {
		result := fmt.Appendf(nil, judge.ResultFormat, key, runs)
		return &ferryv1.Outcome{Key: key, Index: index, SavedHeight: 5, Result: result}
	}
	absent := &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_NOT_FOUND}
	open := &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_SAVED, Index: 1, SavedHeight: 5}
	type then func(*judge.Calls, *judge.Stream) error
	// Call a has index 1 from block 5, and its outcome was heard in block 8. Call b is sent.
	for _, c := range []struct {
		symptom string
		then    then
	}{
		{"", func(_ *judge.Calls, s *judge.Stream) error { return s.Hear(8, outcome("b", 2, 2)) }},
		{"", func(c *judge.Calls, _ *judge.Stream) error { return c.Status("a", 4, absent) }},
		{"", func(c *judge.Calls, _ *judge.Stream) error { return c.Status("a", 7, open) }},
		{"lost at 5", func(c *judge.Calls, _ *judge.Stream) error { return c.Status("a", 5, absent) }},
		{"open at 8", func(c *judge.Calls, _ *judge.Stream) error { return c.Status("a", 8, open) }},
		{"and also 2", func(c *judge.Calls, _ *judge.Stream) error { return c.Saved("a", 2, 5) }},
		{"both have", func(c *judge.Calls, _ *judge.Stream) error { return c.Saved("b", 1, 6) }},
		{"never sent", func(c *judge.Calls, _ *judge.Stream) error { return c.Saved("c", 2, 6) }},
		{"3 after 1", func(_ *judge.Calls, s *judge.Stream) error { return s.Hear(9, outcome("b", 3, 3)) }},
		{"1 after 1", func(_ *judge.Calls, s *judge.Stream) error { return s.Hear(9, outcome("a", 1, 1)) }},
		{"ends with", func(_ *judge.Calls, s *judge.Stream) error { return s.Hear(9, outcome("b", 2, 3)) }},
		{"also in 9", func(c *judge.Calls, _ *judge.Stream) error { return c.NewStream().Hear(9, outcome("a", 1, 1)) }},
	} {
		calls := judge.NewCalls()
		stream := calls.NewStream()
		calls.Send("a", 0)
		calls.Send("b", 0)
		expect(t, stream.Hear(8, outcome("a", 1, 1)), "")
		if stream.Complete() {
			t.Error("a stream is complete without one outcome")
		}
		expect(t, c.then(calls, stream), c.symptom)
	}
}
