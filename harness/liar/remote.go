package liar

import (
	"context"
	"encoding/json"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// controlSpec is a procedure that the liar adds to its node's. Both of its messages hold JSON.
var controlSpec = connect.Spec{Procedure: "/ferry.harness.Liar/Control", StreamType: connect.StreamTypeUnary}

// order either sets the lying and takes the count of lies, or asks about a follower.
type order struct {
	Lying    *bool
	Follower identity.PublicKey
}

type reply struct {
	Told          map[Way]uint64
	FollowedBytes int64
}

func (l *Liar) control(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
	if caller, known := rpcserver.Caller(ctx); !known || caller != l.config.Admin {
		return connect.NewError(connect.CodePermissionDenied, "only its ledger's admin tells a node to lie")
	}
	var request wrapperspb.BytesValue
	if err := stream.Receive(&request); err != nil {
		return err
	}
	var o order
	if err := json.Unmarshal(request.Value, &o); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	r := reply{FollowedBytes: l.followedBytes(o.Follower)}
	if o.Lying != nil {
		l.Set(*o.Lying)
		r.Told = l.Told()
	}
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return stream.Send(wrapperspb.Bytes(encoded))
}

func (l *Liar) followedBytes(follower identity.PublicKey) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.open {
		if c.caller == follower {
			bytes += c.followed.Load()
		}
	}
	return bytes
}

// Remote is the liar of a node in another process, on a link that has the key of Config.Admin.
type Remote struct{ Link *connect.Client }

// Set is Liar.Set and then Liar.Told.
func (r Remote) Set(ctx context.Context, lying bool) (map[Way]uint64, error) {
	answer, err := r.ask(ctx, order{Lying: &lying})
	return answer.Told, err
}

// FollowedBytes says how much of the ledger a follower has read on the streams that it now has open to the node.
func (r Remote) FollowedBytes(ctx context.Context, follower identity.PublicKey) (int64, error) {
	answer, err := r.ask(ctx, order{Follower: follower})
	return answer.FollowedBytes, err
}

func (r Remote) ask(ctx context.Context, o order) (answer reply, err error) {
	encoded, err := json.Marshal(o)
	if err != nil {
		return answer, err
	}
	var response wrapperspb.BytesValue
	if err := r.Link.CallUnary(ctx, controlSpec, wrapperspb.Bytes(encoded), &response); err != nil {
		return answer, err
	}
	return answer, json.Unmarshal(response.Value, &answer)
}
