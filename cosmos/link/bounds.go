package link

import (
	"context"
	"crypto/sha256"
	"net/http"

	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

// These bound the memory that a node can have its reader take.
const (
	// rpcAnswerBytes holds the commit of a chain with the most validators several times over.
	rpcAnswerBytes = 1 << 20
	// grpcAnswerBytes holds anything but the proof of a large record.
	grpcAnswerBytes = 4 << 20
	// proofBytes holds two leaves of 32 MiB, since a proof of absence has both neighbours.
	proofBytes = 65 << 20
	// proofFields is far more than the deepest tree needs, and twice the values that the module gives in one answer.
	// A field of two bytes can take a hundred once it is decoded.
	proofFields = 1 << 15
)

// boundedTransport fails the read of an answer that is too long.
type boundedTransport struct{ http.RoundTripper }

func (t boundedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, rpcAnswerBytes)
	}
	return response, err
}

// askProof may have many small proofs under way, but only one large one.
func (n *Node) askProof(
	ctx context.Context, request *cmtservice.ABCIQueryRequest,
) (*cmtservice.ABCIQueryResponse, error) {
	// The RPC's own query would wait for any block that is running. This one does not.
	client := cmtservice.NewServiceClient(n.GRPC)
	proven, err := client.ABCIQuery(ctx, request)
	if status.Code(err) != codes.ResourceExhausted {
		return proven, err
	}
	if err := n.largeProof.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer n.largeProof.Release(1)
	return client.ABCIQuery(ctx, request, grpc.MaxCallRecvMsgSize(proofBytes))
}

// A shape has those of a message's fields that are messages too.
type shape map[protowire.Number]shape

var (
	// queryShape is that of an ABCIQueryResponse.
	queryShape = shape{8: {}}
	// statusShape is that of the module's StatusResponse.
	statusShape = shape{1: {}}
	// proofShape is that of an ICS-23 CommitmentProof: existence, absence, and two kinds of batch.
	proofShape   = shape{1: {}, 2: absenceShape, 3: batchShape, 4: batchShape}
	absenceShape = shape{2: {}, 3: {}}
	batchShape   = shape{1: {1: {}, 2: absenceShape}}
)

// admits reports whether a message has few enough fields to be decoded.
func (s shape) admits(untrusted []byte) bool { return s.spend(untrusted, proofFields) >= 0 }

// CheckRecord refuses a block's record that has far more fields than its size explains. It may have any number of
// statements, but each holds a hash.
func CheckRecord(untrusted []byte) error {
	if shape(nil).spend(untrusted, proofFields+len(untrusted)/sha256.Size) < 0 {
		return errMalformed
	}
	return nil
}

// spend takes a message's fields off an allowance. What is left is negative if they exceed it, or are malformed.
func (s shape) spend(untrusted []byte, left int) int {
	for ; len(untrusted) > 0 && left >= 0; left-- {
		number, kind, size := protowire.ConsumeField(untrusted)
		if size < 0 {
			return -1
		}
		if inner, is := s[number]; is && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(untrusted)
			value, _ := protowire.ConsumeBytes(untrusted[tagSize:])
			left = inner.spend(value, left)
		}
		untrusted = untrusted[size:]
	}
	return left
}
