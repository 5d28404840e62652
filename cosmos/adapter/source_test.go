package adapter

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tidewater.example/ferry/cosmos/link"
)

func TestAReaderThatGivesUpTakesNoOtherWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers, errAnswered := make(chan struct{}), errors.New("the node has answered")
		slow := func(ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker,
			_ ...grpc.CallOption,
		) error {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-answers:
				return errAnswered
			}
		}
		connection, err := grpc.NewClient("passthrough:unused", grpc.WithUnaryInterceptor(slow),
			grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		s := &source{node: &link.Node{GRPC: connection}}
		s.leaves, _ = lru.New[string, []byte](1)

		var heard [3]error
		var giveUp [3]context.CancelFunc
		for i := range heard {
			var ctx context.Context
			ctx, giveUp[i] = context.WithCancel(t.Context())
			go func() { _, heard[i] = s.leaf(ctx, new(types.Header), []byte("key")) }()
			synctest.Wait()
		}
		for _, i := range []int{1, 0} {
			giveUp[i]()
			if synctest.Wait(); !errors.Is(heard[i], context.Canceled) {
				t.Errorf("reader %d gave up, and heard %v", i, heard[i])
			}
		}
		close(answers)
		if synctest.Wait(); !errors.Is(heard[2], errAnswered) {
			t.Errorf("the patient reader heard %v", heard[2])
		}
	})
}
