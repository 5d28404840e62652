package client

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/transport/failover"
)

func TestOnlyAProxyThatKnowsNoSuchMethodIsAskedAgain(t *testing.T) {
	for _, fronted := range []bool{false, true} {
		link := failover.Link{Fronted: fronted}
		c := &Client{ctx: t.Context(), patience: time.Minute, gateways: failover.NewSet(link)}
		answers := []error{connect.Errorf(connect.CodeUnimplemented, "404 Not Found"), nil}
		err := c.retry(t.Context(), func(context.Context, *attempt) (err error) {
			err, answers = answers[0], answers[1:]
			return err
		})
		if (err == nil) != fronted {
			t.Errorf("with a proxy: %t, it ended with %v", fronted, err)
		}
	}
}
