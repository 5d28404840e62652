package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
)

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

// fickle writes a number below its payload's second byte, once in as many runs as the first says.
var fickle = contract.Contract{Invoke: func(ctx contract.Context, in contract.Invocation) error {
	if rand.N(in.Payload[0]) == 0 {
		ctx.Set("odd", []byte{rand.N(in.Payload[1])})
	}
	return nil
}}

// invokeFickle goes on for as long as the storm lasts. No invocation need succeed.
func (a *app) invokeFickle() {
	w, services := a.world, fickleServices()
	for key := 0; w.stormy; key++ {
		ctx, cancel := context.WithTimeout(context.Background(), 4*w.shape.interval)
		odds := oneOf([]byte{8, 1}, []byte{2, 1}, []byte{1, 255})
		if _, err := a.client.Invoke(ctx, oneOf(services...).Name, fmt.Sprint(a.name, "-", key), odds); err == nil {
			w.count("a fickle run that a quorum shared")
		}
		cancel()
		time.Sleep(spread(w.shape.interval, 4*w.shape.interval))
	}
}
