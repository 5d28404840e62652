package sighting

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

// answerBytes holds the attestations of an answer, or the records of some thousands of members.
const answerBytes = 4 * mostAttestations * limit.AttestationBytes

// ErrOldData is a witness's word, with no attestation, that the caller's data is old.
var ErrOldData = errors.New("it says that this data is old")

// ErrLostSegment is a witness's word that it has taken a segment which the caller's ledger has not made, even by now.
var ErrLostSegment = errors.New("it has taken a segment that this ledger has lost")

// Question says how far a ledger's data goes: to a block, and on its route to the ledger that is asked, to a segment.
type Question struct {
	Ledger       string
	Height, Head uint64
	// Earlier has rising heights from which a keeper's lists are read too. An answer has one handover of each.
	Earlier []uint64
	// CheckTaken, if set, judges the last segment that the other ledger has taken. Its link is zero if that is unknown.
	CheckTaken func(route.Cursor) error
	// Gone says that the ledger is not to run again. A member that has settled with it takes nothing more from it.
	Gone bool
	// Record is that of the ledger's member, or nil. The one that is asked may know the ledger by earlier nodes.
	Record []byte
	// Members, if set, gets the records that the other ledger has, less those whose IDs are Held.
	Members func(untrusted [][]byte) error
	Held    []uint64
}

// Ask returns what a node says that it has seen of a ledger, one of whose nodes has this key. With that it fails, if
// the node may have seen more than it shows.
func Ask(ctx context.Context, node ledger.Node, key crypto.Signer, q Question) (untrusted [][]byte, err error) {
	link, err := dial(node, key)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	client := sightingv1connect.NewSightingServiceClient(link.Client)
	request := &sightingv1.AttestationsRequest{Next: q.Height + 1, Ledger: q.Ledger}
	seen, err := client.Attestations(ctx, request)
	if request.Record = q.Record; connect.CodeOf(err) == connect.CodePermissionDenied && q.Record != nil {
		if more, failure := client.Attestations(ctx, request); failure == nil {
			seen, err = more, nil
		}
	}
	untrusted = Bounded(seen.GetAttestations())
	for i := 0; i < len(q.Earlier) && err == nil; i++ {
		request.Next = q.Earlier[i]
		more, failure := client.Attestations(ctx, request)
		if failure != nil {
			return untrusted, failure
		} else if slices.EqualFunc(more.GetAttestations(), seen.GetAttestations(), bytes.Equal) {
			break // No list has a handover between the two heights. Most members have no list at all.
		}
		for _, shown := range Bounded(more.GetAttestations()) {
			if !slices.ContainsFunc(untrusted, func(held []byte) bool { return bytes.Equal(held, shown) }) &&
				!json.Valid(shown) { // The first answer has every dismissal.
				untrusted = append(untrusted, shown)
			}
		}
	}
	stranger := connect.CodeOf(err) == connect.CodePermissionDenied
	if stranger {
		// An order may be why the caller is no longer listed, and a settlement why it never was.
		var failure error
		untrusted, failure = dismissalsAt(ctx, link, q.Ledger, q.Record)
		if !errors.Is(failure, ErrUnsure) && connect.CodeOf(failure) != connect.CodePermissionDenied {
			return untrusted, cmp.Or(failure, err)
		}
	}
	switch lost := q.checkTaken(seen); {
	case seen.GetFounding() && q.Height == 0:
		return untrusted, nil // Two founders have no state to go by.
	case seen.GetTaken() > q.Head:
		err = fmt.Errorf("%w: it has taken segment %d of this ledger, and this data has made %d",
			ErrOldData, seen.GetTaken(), q.Head)
		if lost != nil {
			err = fmt.Errorf("%w; %w", err, lost)
		}
		return untrusted, err
	case seen.GetSettled() && !q.Gone:
		return untrusted, errors.New("it has settled with this ledger as gone for good, so this one must not run again")
	case lost != nil:
		return untrusted, lost
	case seen.GetUnsure() && !seen.GetSettled():
		return untrusted, errors.New("it lacks blocks of its own ledger, or cannot read its gate")
	case !stranger && (err != nil || q.Members == nil):
		return untrusted, err
	}
	members, errMembers := memberv1connect.NewMemberServiceClient(link.Client).Exchange(ctx,
		&memberv1.ExchangeRequest{Held: q.Held, Sender: q.Ledger, Stored: true})
	// A ledger that has never approved this one has seen nothing of it. One that has may know it by later nodes.
	if approved := len(members.GetAccepts()) > 0; errMembers != nil || stranger && approved {
		return untrusted, cmp.Or(err, errMembers)
	}
	if q.Members == nil {
		return untrusted, nil
	}
	return untrusted, q.Members(slices.DeleteFunc(members.GetRecords(), func(raw []byte) bool {
		record, err := member.Decode(raw)
		return err == nil && slices.Contains(members.GetGone(), record.Name)
	}))
}

func (q Question) checkTaken(seen *sightingv1.AttestationsResponse) error {
	if q.CheckTaken == nil || seen.GetTaken() == 0 {
		return nil
	}
	taken := route.Cursor{Segment: seen.GetTaken()}
	copy(taken.Link[:], seen.GetTakenLink())
	return q.CheckTaken(taken)
}

// Proceed has a node wait no longer for some members. The key is its own.
func Proceed(ctx context.Context, node ledger.Node, key crypto.Signer, without []string) error {
	link, err := dial(node, key)
	if err != nil {
		return err
	}
	defer link.Close()
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	_, err = sightingv1connect.NewSightingServiceClient(link.Client).Proceed(ctx,
		&sightingv1.ProceedRequest{Without: without})
	return err
}

// CheckKept returns nil once enough of a ledger's nodes have left a block, or a later one, with any member but one.
func CheckKept(
	ctx context.Context, nodes []ledger.Node, enough int, key crypto.Signer, height uint64, except string,
) error {
	return askOwn(ctx, nodes, enough, key, func(ctx context.Context, to sightingv1connect.SightingServiceClient) error {
		kept, err := to.Kept(ctx, &sightingv1.KeptRequest{Except: except})
		if err == nil && kept.GetHeight() < height {
			return fmt.Errorf("no member has taken block %d", height)
		}
		return err
	})
}

// askOwn puts a question to a ledger's nodes, and returns nil as soon as enough pass. A node that does not know the
// question, or the key, has nothing to add, and passes.
func askOwn(ctx context.Context, nodes []ledger.Node, enough int, key crypto.Signer,
	ask func(context.Context, sightingv1connect.SightingServiceClient) error,
) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	answers := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			link, err := dial(node, key)
			if err == nil {
				defer link.Close()
				err = ask(ctx, sightingv1connect.NewSightingServiceClient(link.Client))
			}
			if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodePermissionDenied {
				err = nil
			} else if err != nil {
				err = fmt.Errorf("node %s: %s", node.Name, err.Error()) // One node's code is not the ledger's.
			}
			answers <- err
		}()
	}
	for left := len(nodes); enough > 0 && enough <= left; left-- {
		if err := <-answers; err != nil {
			failure = err
		} else if enough--; enough == 0 {
			return nil
		}
	}
	return failure
}

func dial(node ledger.Node, key crypto.Signer) (*rpc.Client, error) {
	return rpc.NewMuxClient(rpc.ClientConfig{
		Address: node.Address, Server: node.Key, Key: key, MaxMessageBytes: answerBytes,
		AnswerBytes: map[string]int{sightingv1connect.SightingServiceLendProcedure: lentBytes},
	})
}
