package host_test

import (
	"testing"

	"connectrpc.com/connect/v2"
)

func TestARelayThatIsSentAwayAndComesBackMayStay(t *testing.T) {
	f := newFixture(t)
	stream := f.watch(f.relay)
	f.Host.SendRelaysAway()
	var err error
	for err == nil {
		_, err = stream.Receive()
	}
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("its stream ended with %v", err)
	}
	stream = f.watch(f.relay)
	if sent := f.Host.SendRelaysAway(); sent != 0 {
		t.Errorf("%d streams were ended", sent)
	}
	f.news(stream)
}
