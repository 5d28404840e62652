package comet

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/skip"
)

var someRiders = riders{
	limits: []broker.Limit{
		{}, broker.Pooled(50, broker.SlowQueued, 50), {Runs: 3}, broker.Pooled(0, broker.SlowSends, 1),
	},
	orders: []byte("orders"),
}

// R17: a node of the last release reads these bytes.
func TestRidersArePackedAsBeforeUnderRules4(t *testing.T) {
	const want = "\x00\xb2\x80\x80\x80\x80\x8f\x05\x03\x80\x80\x80\x80\x90\x80\x80\x02orders"
	if got := someRiders.encode(fieldRules - 1); got != (encodedRiders{bytes: want}) {
		t.Errorf("they are %+v", got)
	}
}

func TestAManifestCarriesItsRidersInEitherForm(t *testing.T) {
	testified := someRiders
	testified.testimony, testified.passedOver = []byte("testimony"), []string{"bank", "port"}
	for rules, want := range map[uint32]riders{fieldRules - 1: someRiders, fieldRules: testified} {
		sent := newManifest(7, time.Unix(1, 0), broker.Proposal{}, want.encode(rules)).extended([]hash{{1}}, false)
		m, err := decodeManifest(7, sent.encoded)
		if got := m.riders.decode(2); err != nil || !reflect.DeepEqual(got, want) || !slices.Equal(m.txs, sent.txs) {
			t.Errorf("under rules %d they come back as %+v, and %v", rules, got, err)
		}
	}
}

func TestNoNumberOfLimitsMakesAManifestThatNodesRefuse(t *testing.T) {
	const services = 100_000
	many := riders{limits: slices.Repeat([]broker.Limit{{Runs: 64}}, 2*services), orders: []byte("orders")}
	many.passed = new(time.Second)
	sent := newManifest(7, time.Unix(1, 0), broker.Proposal{}, many.encode(passedRules)).extended(nil, false)
	m, err := decodeManifest(7, sent.encoded)
	if err != nil {
		t.Fatal(err)
	}
	got := m.riders.decode(services)
	if got.limits[0].Runs != 64 || string(got.orders) != "orders" || got.passed == nil {
		t.Errorf("the first limit is %v, the orders %q and the time %v", got.limits[0], got.orders, got.passed)
	}
}

// R17: under rules 6 a block must have the bytes that the last release gives it.
func TestThePassedTimeRidesOnlyUnderRules7(t *testing.T) {
	timed := someRiders
	timed.passed = new(1500 * time.Millisecond)
	if got, want := timed.encode(passedRules-1), someRiders.encode(passedRules-1); got != want {
		t.Errorf("under rules 6 they are %+v", got)
	}
	got := timed.encode(passedRules).decode(2)
	if got.passed == nil || *got.passed != *timed.passed || !slices.Equal(got.limits, timed.limits) {
		t.Errorf("under rules 7 they come back as %+v", got)
	}
}

func TestR9RidersThatDoNotDecodeSetNoLimit(t *testing.T) {
	for name, encoded := range map[string]encodedRiders{
		"a torn number": {false, "\x80"}, "an endless number": {false, strings.Repeat("\xff", 99)},
		"torn orders": {true, "\x09a"}, "a torn limit": {true, "\x00\x00\x00\x01\x01"},
		"no such work": {true, "\x00\x00\x00\x04\x01\x00\x00"}, "no such pool": {true, "\x00\x00\x00\x01\x01\x04\x01"},
	} {
		if got := encoded.decode(2); !slices.Equal(got.limits, make([]broker.Limit, 4)) {
			t.Errorf("%s gives %+v", name, got)
		}
	}
}

func TestR17NoNodeVotesForFieldsThatTheLastReleaseCannotRead(t *testing.T) {
	c := &content{manifest: newManifest(7, time.Unix(1, 0), broker.Proposal{}, riders{}.encode(fieldRules))}
	b := &ballot{shared: &shared{chain: &chain{rules: fieldRules - 1}}}
	if b.objection(c, nil) == nil {
		t.Error("it has no objection")
	}
}

func TestADoubtRidesOnlyUnderRules8(t *testing.T) {
	for _, passed := range []*time.Duration{nil, new(time.Second)} {
		plain := someRiders
		plain.passed = passed
		doubting := plain
		doubting.doubt = broker.Doubt{Leapt: time.Hour, Unseen: time.Minute}
		if got := doubting.encode(passedRules); got != plain.encode(passedRules) {
			t.Errorf("under rules 7 they are %+v", got)
		}
		if got := doubting.encode(broker.NewestRules).decode(2); got.doubt != doubting.doubt ||
			!reflect.DeepEqual(got.passed, passed) {
			t.Errorf("they come back as %+v", got)
		}
	}
}

func TestR24NoProposerDoubtsMoreThanItsBlockOrDelaysTimersWhereItMayLie(t *testing.T) {
	said := broker.Doubt{Leapt: time.Minute, Unseen: math.MaxInt64}
	for validators, want := range map[int]broker.Doubt{
		1: {Leapt: time.Minute, Unseen: 59 * time.Minute}, 3: {Leapt: time.Minute, Unseen: 59 * time.Minute},
		4: {Unseen: time.Hour},
	} {
		if got := heededDoubt(said, time.Hour, validators); got != want {
			t.Errorf("with %d validators the block doubts %+v", validators, got)
		}
	}
}

func TestUnheardPeersRideOnlyUnderRules8(t *testing.T) {
	for _, count := range []int{1, maxNamed, maxNamed + 1} {
		plain := someRiders
		plain.passed = new(time.Second)
		waiting := plain
		waiting.unheard = broker.Unheard{Peers: slices.Repeat([]string{"bank"}, count), SinceMs: 7}
		if got := waiting.encode(passedRules); got != plain.encode(passedRules) {
			t.Errorf("under rules 7 they are %+v", got)
		}
		waiting.doubt.Leapt = time.Duration(count - 1)
		got := waiting.encode(passedRules + 1).decode(2).unheard
		if !got.Has("bank") || got.Has("mint") != (count > maxNamed) || got.SinceMs != 7 {
			t.Errorf("%d come back as %+v", count, got)
		}
	}
}

func TestRestsRideOnlyUnderRules8(t *testing.T) {
	for _, unheard := range []broker.Unheard{{}, {SinceMs: 5, Peers: []string{"port"}}} {
		plain := someRiders
		plain.unheard = unheard
		resting := plain
		resting.rests = []broker.Rest{{Call: skip.Call{Handler: "Execute", Index: 2}}, {OfPeer: true}}
		if got := resting.encode(broker.RestRules - 1); got != plain.encode(broker.RestRules-1) {
			t.Errorf("under rules 7 they are %+v", got)
		}
		got := resting.encode(broker.RestRules).decode(2)
		if !slices.Equal(got.rests, resting.rests) || !reflect.DeepEqual(got.unheard, unheard) {
			t.Errorf("they come back as %+v", got)
		}
	}
}
