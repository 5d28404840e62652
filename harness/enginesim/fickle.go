package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/codec"
)

// lucky is the value of $FICKLE with which validators often agree by chance. With any other they never do.
const lucky = "lucky"

// fickleServices lists those that are not deterministic, if $FICKLE asks for any. They are many, since a quarantine
// keeps each from running again.
func fickleServices() (services []netfile.Service) {
	if os.Getenv("FICKLE") == "" {
		return nil
	}
	for i := range 16 {
		services = append(services, netfile.Service{Name: fmt.Sprint("fickle", i), Contract: "fickle"})
	}
	return services
}

// fickle writes a random number up to its payload's second, once in as many runs as the first says.
var fickle = contract.Contract{Invoke: func(ctx contract.Context, in contract.Invocation) error {
	odds := codec.NewReader(in.Payload)
	if rand.N(odds.Uint()) == 0 {
		ctx.Set("odd", codec.AppendUints(nil, rand.N(odds.Uint())))
	}
	return nil
}}

// invokeFickle goes on for as long as the storm lasts. No invocation need succeed.
func (a *app) invokeFickle() {
	w, services := a.world, fickleServices()
	for key := 0; w.stormy; key++ {
		ctx, cancel := context.WithTimeout(context.Background(), 4*w.shape.interval)
		odds := codec.AppendUints(nil, 1, 1<<62)
		if os.Getenv("FICKLE") == lucky {
			odds = oneOf(odds, []byte{8, 1}, []byte{2, 1})
		}
		if _, err := a.client.Invoke(ctx, oneOf(services...).Name, fmt.Sprint(a.name, "-", key), odds); err == nil {
			w.count("a fickle run that a quorum shared")
		}
		cancel()
		time.Sleep(spread(w.shape.interval, 4*w.shape.interval))
	}
}
