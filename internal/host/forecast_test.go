package host_test

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestCarriersHearWhenASegmentWillBeFinal(t *testing.T) {
	f := newFixture(t)
	carrier := f.watch(f.relay)
	f.submit(1, 10)
	f.Execute()
	planned := time.Now().Add(time.Hour)
	publication, err := f.Prepare()
	f.must(err)
	defer f.Host.Publish(publication)
	f.Host.Forecaster().Tell(publication, planned)

	response, err := carrier.Receive()
	f.must(err)
	if len(response.GetForecasts()) != 1 || len(response.GetHeads()) != 0 {
		t.Fatalf("before finality the carrier heard %v", response)
	}
	told := response.GetForecasts()[0]
	left := time.Duration(told.GetFinalInUs()) * time.Microsecond
	if told.GetPeer() != peerName || told.GetSegment() != 1 || left > time.Hour ||
		left < time.Until(planned)-time.Microsecond {
		t.Errorf("the forecast is %v", told)
	}
}

func forecastOf(peer string, segment uint64, in time.Duration) *ledgerv1.CarryRequest {
	return &ledgerv1.CarryRequest{Forecasts: []*ledgerv1.Forecast{{
		Peer: peer, Segment: segment, FinalInUs: in.Microseconds(),
	}}}
}

func TestABlockWaitsForAForecastDelivery(t *testing.T) {
	f := newFixture(t)
	carrier := f.watch(f.relay)
	f.exchange(carrier, forecastOf(peerName, 2, 0))
	released := make(chan bool)
	go func() { released <- f.Host.Forecaster().Await(f.ctx, time.Now(), time.Hour) }()
	for _, key := range []string{"first", "second"} {
		f.news(carrier)
		select {
		case <-released:
			t.Fatalf("the block did not wait for the %s segment", key)
		default:
		}
		f.exchange(carrier, &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", key)}})
	}
	<-released
	f.must(f.ctx.Err())
}

// R16: a relay that forecasts what it never brings costs a block the limit, and no more.
func TestAFalseForecastIsGivenUp(t *testing.T) {
	f := newFixture(t)
	f.exchange(f.watch(f.relay), forecastOf(peerName, 1, -time.Hour))
	f.Host.Forecaster().Await(f.ctx, time.Now().Add(20*time.Millisecond-time.Hour), time.Hour)
	f.must(f.ctx.Err())
}

func TestForecastsThatHoldNoBlock(t *testing.T) {
	f := newFixture(t)
	carrier := f.watch(f.relay)
	f.exchange(carrier, &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", "key")}})
	for name, request := range map[string]*ledgerv1.CarryRequest{
		"of a segment that has come": forecastOf(peerName, 1, 0),
		"for a later block":          forecastOf(peerName, 2, time.Hour),
		"long overdue":               forecastOf(peerName, 2, -2*time.Hour),
		"from no peer":               forecastOf("stranger", 1, 0),
	} {
		if f.exchange(carrier, request); f.Host.Forecaster().Await(f.ctx, time.Now(), time.Hour) {
			t.Errorf("the block waited on a forecast %s", name)
		}
	}
}
