package interfaces_test

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/rpc"
)

// way is one interface to port's gateway.
type way struct {
	name string
	// call waits for the outcome of a call or a deal, and returns the result of one that was executed.
	call   func(client.Call) ([]byte, error)
	lookUp func(key string) ([]byte, error)
	list   func(*ferryv1.ListCallsRequest) (*ferryv1.ListCallsResponse, error)
	prove  func(key string) ([]byte, error)
	// outcomes gives the history to a function, until that returns false.
	outcomes func(each func(key string, result []byte) bool) error
}

func (d *bed) ways() []way {
	return []way{
		d.bare("grpc", ferryv1.Encoding_ENCODING_UNSPECIFIED, connecthttp.WithGRPC()),
		d.bare("json", ferryv1.Encoding_ENCODING_TEXT, connecthttp.WithProtoJSON()),
		d.goClient(),
	}
}

func executed(verdict ferryv1.Verdict, result []byte, text string) ([]byte, error) {
	if verdict != ferryv1.Verdict_VERDICT_EXECUTED {
		return nil, fmt.Errorf("the call ended as %v", verdict)
	} else if text != "" {
		return []byte(text), nil
	}
	return result, nil
}

func (d *bed) goClient() way {
	port := d.Client("port")
	result := func(status *ferryv1.CallStatus, err error) ([]byte, error) {
		if err != nil {
			return nil, err
		}
		return executed(status.Verdict, status.Result, "")
	}
	return way{
		name:   "go",
		call:   func(call client.Call) ([]byte, error) { return result(port.Call(d.Ctx, call)) },
		lookUp: func(key string) ([]byte, error) { return result(port.Lookup(d.Ctx, "echo", key)) },
		list: func(req *ferryv1.ListCallsRequest) (*ferryv1.ListCallsResponse, error) {
			return port.ListCalls(d.Ctx, req)
		},
		prove: func(key string) ([]byte, error) { return port.Prove(d.Ctx, "echo", key) },
		outcomes: func(each func(string, []byte) bool) error {
			for res, err := range port.Outcomes(d.Ctx, &ferryv1.OutcomesRequest{Services: []string{"echo"}}) {
				if err != nil || !all(res, each) {
					return err
				}
			}
			return nil
		},
	}
}

func all(res *ferryv1.OutcomesResponse, each func(string, []byte) bool) bool {
	for _, o := range res.Outcomes {
		if result, _ := executed(o.Verdict, o.Result, o.Text); !each(o.Key, result) {
			return false
		}
	}
	return true
}

// bare is a generated client with nothing around it, as other languages have.
func (d *bed) bare(name string, encoding ferryv1.Encoding, protocol connecthttp.Option) way {
	gateway, header := d.Network.Ledger("port").Gateways[0], "Bearer "+d.Token("port")
	link, err := rpc.NewClient(rpc.ClientConfig{
		Address: gateway.Address, Server: gateway.Key, Options: []connecthttp.Option{protocol},
		Interceptors: []connect.ClientInterceptor{func(next connect.ClientFunc) connect.ClientFunc {
			return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
				info, _ := connect.CallInfoForClientContext(ctx)
				info.RequestHeader().Set("Authorization", header)
				return next(ctx, spec)
			}
		}},
	})
	d.Must(err)
	d.Cleanup(link.Close)
	port := ferryv1connect.NewGatewayServiceClient(link.Client)
	_, err = port.Info(d.Ctx, &ferryv1.InfoRequest{})
	d.Must(err)
	content := func(payload []byte) ([]byte, string) {
		if encoding == ferryv1.Encoding_ENCODING_TEXT {
			return nil, string(payload)
		}
		return payload, ""
	}
	return way{
		name: name,
		call: func(call client.Call) ([]byte, error) {
			sent := &ferryv1.Call{From: call.From, To: call.To, Key: call.Key, Long: call.Long}
			sent.Payload, sent.Text = content(call.Payload)
			for _, leg := range call.Legs {
				payload, text := content(leg.Payload)
				sent.Legs = append(sent.Legs, &ferryv1.Leg{To: leg.To, Payload: payload, Text: text})
			}
			for ; ; time.Sleep(50 * time.Millisecond) {
				res, err := port.Call(d.Ctx, &ferryv1.CallRequest{Call: sent, Wait: true})
				if err == nil {
					return executed(res.Outcome.GetVerdict(), res.Outcome.GetResult(), res.Outcome.GetText())
				} else if connect.CodeOf(err) != connect.CodeResourceExhausted {
					return nil, err
				}
			}
		},
		lookUp: func(key string) ([]byte, error) {
			res, err := port.Lookup(d.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: key, Encoding: encoding})
			if err != nil {
				return nil, err
			}
			return executed(res.Call.Verdict, res.Call.Result, res.Text)
		},
		list: func(req *ferryv1.ListCallsRequest) (*ferryv1.ListCallsResponse, error) {
			return port.ListCalls(d.Ctx, req)
		},
		prove: func(key string) ([]byte, error) {
			res, err := port.Prove(d.Ctx, &ferryv1.ProveRequest{Service: "echo", Key: key})
			return []byte(res.GetProof()), err
		},
		outcomes: func(each func(string, []byte) bool) error {
			req := &ferryv1.OutcomesRequest{Services: []string{"echo"}, Encoding: encoding}
			stream, err := port.Outcomes(d.Ctx, req)
			if err != nil {
				return err
			}
			defer stream.Close()
			for {
				if res, err := stream.Receive(); err != nil || !all(res, each) {
					return err
				}
			}
		},
	}
}
