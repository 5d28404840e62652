package relay

import (
	"context"
	"time"

	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
	"tidewater.example/ferry/api/ferry/muster/v1/musterv1connect"
	"tidewater.example/ferry/internal/transport/ration"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// summonsBytes has room for the names of a thousand peers.
	summonsBytes = 128 << 10
	// A node's summonses are read at one in summonsEvery after a burst, and more slowly if they name many peers. So a
	// faulty node cannot keep the relay busy.
	summonsEvery, overdueEvery = 5 * time.Millisecond, time.Millisecond
	summonsBurst               = 2 * time.Second
)

// attend keeps the relay at hand for one node, until it leaves the post. The stream has a connection of its own, so
// that no delivery delays an answer.
func (p *post) attend(index int) {
	r, node := p.relay, p.nodes[index]
	tell := func(said word) { r.do(func() { p.hear(index, said) }) }
	client, err := rpc.NewMuxClient(rpc.ClientConfig{
		Address: node.Address, Server: node.Key, Key: r.config.Key, Ping: ping, MaxMessageBytes: summonsBytes,
	})
	if err != nil {
		tell(word{}) // The post's link fails alike, and logs it.
		return
	}
	defer client.Close()
	retry := wake.Backoff{First: firstRedial, Most: lastRedial}
	for {
		began := time.Now()
		p.answerSummonses(musterv1connect.NewMusterServiceClient(client.Client), tell)
		if tell(word{}); time.Since(began) > lastRedial {
			retry.Reset()
		}
		if !retry.Wait(p.ctx) {
			return
		}
	}
}

// answerSummonses runs one stream to its end.
func (p *post) answerSummonses(node musterv1connect.MusterServiceClient, tell func(word)) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	stream, err := node.Attend(ctx)
	if err != nil {
		return
	}
	defer func() { _ = stream.Close() }()
	var (
		ranked *view
		answer musterv1.AttendRequest
		pace   ration.Ration
	)
	for {
		if v := p.relay.view.Load(); v != ranked {
			ranked, answer.Rank = v, uint32(v.rank(p.name, p.relay.config.Name))
		}
		_ = stream.Send(&answer) // Receive has the reason.
		summons, err := stream.Receive()
		if err != nil {
			return
		}
		price := summonsEvery + overdueEvery*time.Duration(len(summons.GetOverdue()))
		wake.Sleep(ctx, pace.Charge(p.relay.now(), price)-summonsBurst)
		tell(word{AttendResponse: summons, node: node})
	}
}
