package client

import (
	"crypto/ed25519"
	"net"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/failover"
)

func TestThePauseGrowsSlowlyOnlyForAGatewayThatIsDown(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	// A connection's own port refuses others, and no other test is given it meanwhile.
	held, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	link, err := failover.Dial(held.LocalAddr().String(), make([]byte, ed25519.PublicKeySize), "token")
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	_, down := link.Info(t.Context(), new(ferryv1.InfoRequest))
	if pause := nextPause(8*minPause, down); pause != 9*minPause {
		t.Errorf("after %q the pause is %v", down, pause)
	}
	if pause := nextPause(8*minPause, errSilent); pause != 16*minPause || nextPause(maxPause, down) != maxPause {
		t.Errorf("after silence the pause is %v, or it passes its bound", pause)
	}
}
