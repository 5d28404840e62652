package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/enginesim/judge"
	"tidewater.example/ferry/harness/enginesim/seeded"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// app calls through the Go client, which starts at a gateway of its own. It also reads from that gateway alone.
type app struct {
	world   *world
	client  *client.Client
	gateway *client.Link
	stream  *judge.Stream
	// calls are those that it has sent.
	calls  []client.Call
	padded int
	host   *machine
	// said is the highest block that its own gateway has named, and saidBy the process that did.
	said   uint64
	saidBy seeded.Process
	name   string
}

func (w *world) newApps() (apps []*app) {
	gateways, err := client.Gateways(w.layout.File, "bank")
	must(err)
	token, err := identity.LoadToken(w.layout.Token("bank", netfile.AppToken))
	must(err)
	for i := range gateways {
		a := &app{world: w, name: fmt.Sprint("app", i), stream: w.calls.NewStream()}
		a.host = w.machineAt[gateways[i].Address]
		a.client, err = client.New(client.Config{Gateways: slices.Concat(gateways[i:], gateways[:i]), Token: token})
		must(err)
		a.gateway, err = client.Dial(gateways[i], token)
		must(err)
		go a.listen()
		apps = append(apps, a)
	}
	return apps
}

// Nothing is collected in a run, so a bound on the calls that are padded is one on its memory.
const maxPadded = 6

// keepBusy calls, resends and reads for as long as the storm lasts.
func (a *app) keepBusy() {
	for w := a.world; w.stormy; time.Sleep(spread(w.shape.interval/4, 4*w.shape.interval)) {
		for range 1 + rand.N(w.shape.burst) {
			go func() { w.check(a.call(context.Background())) }()
		}
		go a.read(oneOf(a.calls[max(0, len(a.calls)-4):]...).Key)
		if chance(0.2) {
			go func() { w.check(a.send(context.Background(), oneOf(a.calls...))) }()
		}
	}
}

func (a *app) call(ctx context.Context) error {
	key := fmt.Sprint(a.name, "-", len(a.calls))
	call := client.Call{
		From: "count", To: "port/count", Lane: oneOf[uint8](0, 1), Key: key, Timeout: time.Hour,
		Payload: []byte(key),
	}
	if a.padded < maxPadded && chance(0.3) {
		a.padded++
		call.Payload = append(call.Payload, strings.Repeat(" ", a.world.shape.padding)...)
	}
	a.calls = append(a.calls, call)
	a.world.calls.Send(key, uint32(call.Lane))
	return a.send(ctx, call)
}

func (a *app) send(ctx context.Context, call client.Call) error {
	a.world.unanswered++
	saved, err := a.client.Send(ctx, call)
	if err != nil {
		return err
	}
	a.world.unanswered--
	a.world.say("%s is told %+v", a.name, saved)
	a.world.count("a saved call")
	a.world.check(a.world.calls.Saved(call.Key, saved.Index, saved.Height))
	if chance(0.3) {
		go a.confirm(call.Key)
	}
	return nil
}

// confirm looks up a saved call through the client, which must find it at whichever gateway it turns to.
func (a *app) confirm(key string) {
	status, err := a.client.Lookup(context.Background(), "count", key)
	a.world.check(err)
	a.world.check(a.world.calls.Saved(key, status.GetIndex(), status.GetSavedHeight()))
}

func (a *app) listen() {
	w := a.world
	for block, err := range a.client.Outcomes(context.Background(), &ferryv1.OutcomesRequest{}) {
		w.check(err)
		for _, outcome := range block.GetOutcomes() {
			w.say("%s hears %q in block %d", a.name, outcome.GetResult(), block.GetHeight())
			w.check(a.stream.Hear(block.GetHeight(), outcome))
		}
	}
}

// read may fail, but must not go back behind anything that the gateway has said. A gateway keeps nothing, so one that
// has restarted is told what that was.
func (a *app) read(key string) {
	w, said, asked := a.world, a.said, a.host.process
	request := &ferryv1.LookupRequest{Service: "count", Key: key}
	if asked != a.saidBy {
		request.MinHeight = said
	}
	answer, err := a.gateway.Lookup(context.Background(), request)
	if err != nil || a.host.process != asked {
		return
	}
	w.say("%s reads %s as %v at %d", a.name, key, answer.GetCall().GetStage(), answer.GetHeight())
	w.count("a read")
	if answer.GetHeight() < said {
		w.check(fmt.Errorf("stale answer: a gateway reads at block %d after naming %d", answer.GetHeight(), said))
	}
	a.said, a.saidBy = max(a.said, answer.GetHeight()), asked
	w.check(w.calls.Status(key, answer.GetHeight(), answer.GetCall()))
}

// lookUpAll is for calls whose outcomes it has heard.
func (a *app) lookUpAll(ctx context.Context) error {
	for _, call := range a.calls {
		status, err := a.client.Lookup(ctx, call.From, call.Key)
		if err != nil {
			return err
		}
		a.world.check(a.world.calls.Status(call.Key, a.world.blocks.Highest(), status))
	}
	return nil
}
