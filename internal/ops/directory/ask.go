package directory

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/api/ferry/light/v1/lightv1connect"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/rpc"
)

const (
	// patience is how long a node has to answer.
	patience = 4 * time.Second
	// Any member's record may list hundreds of nodes. ledgerBytes bounds the answers that are on their way from one
	// ledger's, and again those that are kept.
	ledgerBytes = rpc.DefaultMaxMessageBytes
)

// Link is a connection to one node's MemberService.
type Link struct {
	memberv1connect.MemberServiceClient
	Close  func()
	office light.Ask
	// place is that of its node among those that AskEach was given.
	place int
}

// Dial returns a link, on which the caller is known by key. A node with no key is not pinned. It does no I/O.
func Dial(node netfile.Node, key crypto.Signer) (*Link, error) {
	return dial(node, key, rpc.DefaultMaxMessageBytes)
}

func dial(node netfile.Node, key crypto.Signer, answerBytes int) (*Link, error) {
	client, err := rpc.NewMuxClient(rpc.ClientConfig{
		Address: node.Reach(), Server: node.Key, AnyServer: node.Key.IsZero(), Key: key, MaxMessageBytes: answerBytes,
	})
	if err != nil {
		return nil, err
	}
	return &Link{
		MemberServiceClient: memberv1connect.NewMemberServiceClient(client.Client), Close: client.Close,
		office: lightv1connect.NewLightServiceClient(client.Client).Office,
	}, nil
}

// AskEach puts one question to all the nodes at once. A node that gives no answer has nil in its place, and
// its failure in the error. One whose answer is over its share of ledgerBytes is asked again when there is more room.
func AskEach[Answer any](ctx context.Context, nodes []netfile.Node, key crypto.Signer,
	ask func(context.Context, *Link) (*Answer, error),
) ([]*Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	room := semaphore.NewWeighted(ledgerBytes)
	// askWithin gives back room that its caller has taken.
	askWithin := func(place, bytes int) (*Answer, error) {
		defer room.Release(int64(bytes))
		link, err := dial(nodes[place], key, bytes)
		if err != nil {
			return nil, err
		}
		defer link.Close()
		link.place = place
		return ask(ctx, link)
	}
	share := ledgerBytes / max(len(nodes), 1)
	room.TryAcquire(int64(share * len(nodes)))
	answers, failures := make([]*Answer, len(nodes)), make([]error, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			answer, err := askWithin(i, share)
			for bytes := share; connect.CodeOf(err) == connect.CodeResourceExhausted && bytes < ledgerBytes; {
				bytes = min(4*bytes, ledgerBytes)
				if err = room.Acquire(ctx, int64(bytes)); err == nil {
					answer, err = askWithin(i, bytes)
				}
			}
			if err != nil {
				failures[i] = fmt.Errorf("%s: %w", cmp.Or(node.Name, node.Address), err)
			} else {
				answers[i] = answer
			}
		})
	}
	asking.Wait()
	return answers, errors.Join(failures...)
}

// keptAnswers holds each different answer of a ledger's nodes once, since sound nodes give the same.
type keptAnswers struct {
	mu    sync.Mutex
	list  []*memberv1.ExchangeResponse
	bytes int
}

// smallAnswerBytes are kept whatever else is, so that liars' large answers cannot crowd the usual ones out.
const smallAnswerBytes = 256 << 10

var errNoRoom = errors.New("its answer is large, and the ledger's other nodes have given different ones")

// add returns the copy to keep.
func (k *keptAnswers) add(answer *memberv1.ExchangeResponse) (*memberv1.ExchangeResponse, error) {
	size := proto.Size(answer)
	if size <= smallAnswerBytes {
		return answer, nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, earlier := range k.list {
		if proto.Equal(earlier, answer) {
			return earlier, nil
		}
	}
	if k.bytes+size > ledgerBytes {
		return nil, errNoRoom
	}
	k.list, k.bytes = append(k.list, answer), k.bytes+size
	return answer, nil
}
