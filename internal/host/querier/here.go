package querier

import (
	"context"
	"errors"
	"strings"
	"sync"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/kv"
)

// mostHere bounds each service's runs in the node's own process, where nothing can stop an endless one.
const mostHere = 2

type servicePlace struct {
	broker  *broker.Broker
	service string
}

// here has a chan struct{} for each servicePlace, with a value for each run.
var here sync.Map

func runHere(b *broker.Broker) Run {
	return func(_ context.Context, state kv.Reader, service string, input []byte) ([]byte, error) {
		found, _ := here.LoadOrStore(servicePlace{b, strings.Clone(service)}, make(chan struct{}, mostHere))
		runs := found.(chan struct{})
		select {
		case runs <- struct{}{}:
			defer func() { <-runs }()
			return b.View(state).QueryContract(service, input)
		default:
			panic(kv.Failure{Err: errors.New("earlier queries of the service have not returned")})
		}
	}
}
