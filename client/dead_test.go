package client_test

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestACopyServesEveryPairOfACrewThatIsFullOfDeadOnesW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	lost, err := client.Dial(n.Gateways("bank")[1], n.Token("bank"))
	n.Must(err)
	defer lost.Close()
	var streams [txn.Lots]ferryv1connect.GatewayServiceOffersClientStream
	for i := range streams {
		streams[i], err = lost.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk", Concurrency: 1, Shared: true})
		n.Must(err)
	}
	for _, offers := range streams {
		for joined := false; !joined; {
			res, err := offers.Receive()
			n.Must(err)
			joined = res.Round != 0
		}
	}
	n.Process("bank.gateway1").Kill()
	if shareAt(t, n, 0); servers(n, port) != "00" {
		t.Error("a call was rolled back")
	}
}
