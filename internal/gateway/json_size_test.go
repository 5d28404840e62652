package gateway_test

import (
	"context"
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/rpc"
)

func TestNoResponseInJSONIsOverFourMiB(t *testing.T) {
	n, _, call := inOneBlock(t, &ferryv1.Call{Text: "small"}, &ferryv1.Call{Text: "large"})
	gateway, header := n.Network.Ledger("bank").Gateways[0], "Bearer "+n.Token("bank")
	readWithin := func(bytes int) error {
		link, err := rpc.NewClient(rpc.ClientConfig{
			Address: gateway.Address, Server: gateway.Key, MaxMessageBytes: bytes,
			Options: []connecthttp.Option{connecthttp.WithProtoJSON()},
			Interceptors: []connect.ClientInterceptor{func(next connect.ClientFunc) connect.ClientFunc {
				return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
					info, _ := connect.CallInfoForClientContext(ctx)
					info.RequestHeader().Set("Authorization", header)
					return next(ctx, spec)
				}
			}},
		})
		n.Must(err)
		defer link.Close()
		logs, err := ferryv1connect.NewGatewayServiceClient(link.Client).Logs(n.Ctx,
			&ferryv1.LogsRequest{Service: "scribe", Cursor: &ferryv1.Cursor{Height: call.Height, Position: 1}})
		n.Must(err)
		defer logs.Close()
		for {
			if res, err := logs.Receive(); err != nil {
				return fmt.Errorf("a client that takes %d bytes: %w", bytes, err)
			} else if len(res.Logs) > 0 {
				return nil
			}
		}
	}
	n.Must(readWithin(8 << 20))
	openbug.Shows(t, "A response in JSON can be larger than 4 MiB", readWithin(4<<20))
}
