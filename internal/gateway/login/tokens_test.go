package login_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/rpc"
)

// try sends an empty request to a method, and returns the error of its first answer.
func try(n *testnet.Net, token string, method protoreflect.MethodDescriptor) error {
	gateway := n.Gateways("port")[0]
	conn, err := rpc.NewClient(rpc.ClientConfig{Address: gateway.Address, Server: identity.PublicKey(gateway.Key)})
	n.Must(err)
	defer conn.Close()
	spec := connect.Spec{Procedure: fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), Schema: method}
	if method.IsStreamingClient() {
		spec.StreamType |= connect.StreamTypeClient
	}
	if method.IsStreamingServer() {
		spec.StreamType |= connect.StreamTypeServer
	}
	empty := func(of protoreflect.MessageDescriptor) any {
		kind, err := protoregistry.GlobalTypes.FindMessageByName(of.FullName())
		n.Must(err)
		return kind.New().Interface()
	}
	ctx, info := connect.NewClientContext(n.Ctx)
	info.RequestHeader().Set("Authorization", "Bearer "+token)
	stream, err := conn.CallClientStream(ctx, spec)
	n.Must(err)
	defer stream.Close()
	_, _ = stream.Send(empty(method.Input())), stream.CloseSend() // Receive reports why.
	return stream.Receive(empty(method.Output()))
}

func TestATokenThatMayOnlyReadChangesNothing(t *testing.T) {
	t.Parallel()
	n := start(t)
	n.Expect("call port/echo bank/echo --key seen", 0, "executed")
	n.OK("admin", "token", "create", "port", "audit", "--services", "*", "--read-only")
	n.OK("admin", "token", "create", "port", "audit", "--services", "echo,clerk") // It stays limited.
	file := n.Layout.Token("port", "audit")
	token, err := identity.LoadToken(file)
	n.Must(err)
	n.Expect("calls port/echo --token-file "+file, 0, "seen")
	n.Expect("trace seen --from port/echo --token-file "+file, 0, "settled")
	n.Expect("call port/echo bank/echo --token-file "+file, 1, "may only read")

	writes := []protoreflect.Name{
		"Call", "CallBatch", "Withdraw", "Cancel", "Invoke", "Offers", "Vote", "Complete", "Applied", "Disband",
		"Report", "Upload", "Resume", "Erase",
	}
	for _, proto := range []protoreflect.FileDescriptor{
		ferryv1.File_ferry_v1_gateway_proto, ferryv1.File_ferry_v1_documents_proto,
	} {
		for methods, i := proto.Services().Get(0).Methods(), 0; i < methods.Len(); i++ {
			method := methods.Get(i)
			if err := try(n, token, method); slices.Contains(writes, method.Name()) {
				wantFailure(t, err, ferryv1.Cause_CAUSE_NOT_PERMITTED, ferryv1.Retry_RETRY_NEVER, "may only read")
			} else if code := connect.CodeOf(err); code == connect.CodePermissionDenied {
				t.Errorf("%s: %v", method.Name(), err)
			}
		}
	}

	n.OK("admin", "token", "create", "port", "audit", "--services", "echo", "--read-only=false")
	n.Expect("call port/echo bank/echo --token-file "+file, 0, "executed")
	worker := open(n, "port", client.Config{Token: token})
	n.OK("admin", "token", "create", "port", "audit", "--services", "echo", "--read-only")
	_, err = worker.Send(n.Ctx, client.Call{To: "bank/echo"})
	if refusal, _ := errors.AsType[*client.Refusal](err); refusal == nil {
		t.Errorf("a token that was limited again gave %v", err)
	}
	n.Expect("admin token create port twin --services echo --hash "+identity.HashToken(token).String(), 1, "same login")
}

func TestCallsAndStreamsOutlastTheReplacementOfASecret(t *testing.T) {
	t.Parallel()
	n := start(t)
	replace := func(number int, file string) string {
		secret := identity.NewToken()
		n.OK("admin", "token", "create", "port", fmt.Sprint("t", number), "--services", "echo",
			"--hash", identity.HashToken(secret).String())
		return write(t, file, secret)
	}
	file := replace(0, "token")
	source, err := client.TokenFile(file)
	n.Must(err)
	c := open(n, "port", client.Config{TokenSource: source})
	var done atomic.Bool
	ended, followed := make(chan struct{}), make(chan error, 1)
	go func() { defer close(ended); callUntil(n, c, "bank/echo", done.Load) }()
	go func() {
		for _, err := range c.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{}) {
			if err != nil {
				followed <- err
			}
		}
	}()
	var senders sync.WaitGroup
	for i := range 2 { // Some calls are then on their way whenever a token goes.
		senders.Go(func() {
			for sender := c.NewSender(); !done.Load(); time.Sleep(5 * time.Millisecond) {
				pending, err := sender.Send(n.Ctx, client.Call{To: "bank/echo", Lane: uint8(10 + i)})
				if err != nil {
					t.Error(err)
					return
				}
				senders.Go(func() {
					if _, err := pending.Wait(n.Ctx); err != nil && !done.Swap(true) {
						t.Error(err)
					}
				})
			}
		})
	}
	const replacements = 8
	for number := range replacements {
		replace(number+1, file)
		n.OK("admin", "token", "remove", "port", fmt.Sprint("t", number))
	}
	done.Store(true)
	senders.Wait()
	if <-ended; len(followed) > 0 {
		t.Fatalf("the stream ended: %v", <-followed)
	}
	n.OK("admin", "token", "remove", "port", fmt.Sprint("t", replacements))
	if refusal, _ := errors.AsType[*client.Refusal](<-followed); refusal == nil {
		t.Error("the stream outlasted a token that was not replaced")
	}
}
