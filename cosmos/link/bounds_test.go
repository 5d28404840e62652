package link

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	ics23 "github.com/cosmos/ics23/go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater.example/ferry/cosmos/api/modulev1"
)

func TestALongRPCAnswerIsNotRead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(bytes.Repeat([]byte(" "), 2*rpcAnswerBytes))
	}))
	defer server.Close()
	_, err := dialed(t, server.Listener).Height(t.Context())
	if _, is := errors.AsType[*http.MaxBytesError](err); !is {
		t.Errorf("a padded answer gives %v", err)
	}
}

func dialed(t *testing.T, listener net.Listener) *Node {
	node, err := Dial(listener.Addr().String(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = node.Close() })
	return node
}

// served returns a link to a node that has only the gRPC services that are registered.
func served(t *testing.T, register func(*grpc.Server)) *Node {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.ForceServerCodec(gogoCodec{}))
	register(server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return dialed(t, listener)
}

type paddedModule struct {
	modulev1.UnimplementedQueryServer
}

func (*paddedModule) Status(context.Context, *modulev1.StatusRequest) (*modulev1.StatusResponse, error) {
	return &modulev1.StatusResponse{Root: make([]byte, grpcAnswerBytes)}, nil
}

func TestALongGRPCAnswerIsNotRead(t *testing.T) {
	node := served(t, func(s *grpc.Server) { modulev1.RegisterQueryServer(s, new(paddedModule)) })
	_, err := node.Module.Status(t.Context(), new(modulev1.StatusRequest))
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a padded answer gives %v", err)
	}
}

type prover struct {
	cmtservice.UnimplementedServiceServer
	steps []cmtservice.ProofOp
}

func (p *prover) ABCIQuery(context.Context, *cmtservice.ABCIQueryRequest) (*cmtservice.ABCIQueryResponse, error) {
	return &cmtservice.ABCIQueryResponse{ProofOps: &cmtservice.ProofOps{Ops: p.steps}}, nil
}

func TestOnlyAProofThatASoundNodeCouldGiveIsDecoded(t *testing.T) {
	ask := func(neighbour *ics23.ExistenceProof, padding int) error {
		inStore, errStore := (&ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{
			Nonexist: &ics23.NonExistenceProof{Left: neighbour, Right: neighbour},
		}}).Marshal()
		inChain, errChain := (&ics23.CommitmentProof{
			Proof: &ics23.CommitmentProof_Exist{Exist: new(ics23.ExistenceProof)},
		}).Marshal()
		steps := append([]cmtservice.ProofOp{{Data: inStore}, {Data: inChain}}, make([]cmtservice.ProofOp, padding)...)
		node := served(t, func(s *grpc.Server) { cmtservice.RegisterServiceServer(s, &prover{steps: steps}) })
		_, _, err := node.proofs(t.Context(), 1, "ferry", []byte("key"))
		return errors.Join(errStore, errChain, err)
	}
	if err := ask(&ics23.ExistenceProof{Value: make([]byte, 32<<20)}, 0); err != nil {
		t.Errorf("the largest leaves give %v", err)
	}
	if err := ask(&ics23.ExistenceProof{Value: make([]byte, 33<<20)}, 0); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("larger leaves give %v", err)
	}
	if ask(&ics23.ExistenceProof{Path: slices.Repeat([]*ics23.InnerOp{{}}, proofFields)}, 0) == nil {
		t.Error("a path of countless empty nodes is decoded")
	}
	if err := ask(new(ics23.ExistenceProof), proofFields); status.Code(err) != codes.Internal {
		t.Errorf("countless empty steps give %v", err)
	}
}

func TestNoAnswerOfCountlessEmptyFieldsIsDecoded(t *testing.T) {
	for count, sound := range map[int]bool{1<<14 + 2: true, 2 * proofFields: false} {
		for i, answer := range []any{
			&modulev1.StatusResponse{Unkept: slices.Repeat([]*modulev1.Handover{{}}, count)},
			&modulev1.StatusResponse{Params: &modulev1.Params{Adapters: make([]string, count)}},
			&modulev1.PathResponse{Path: make([][]byte, count)},
			&modulev1.ValueResponse{MoreValues: make([][]byte, count)},
		} {
			encoded, err := gogoCodec{}.Marshal(answer)
			if err := errors.Join(err, gogoCodec{}.Unmarshal(encoded, answer)); (err == nil) != sound {
				t.Errorf("answer %d with %d fields gives %v", i, count, err)
			}
		}
	}
	for size, sound := range map[byte]bool{0: false, 32: true} {
		statement := append([]byte{10<<3 | 2, size}, make([]byte, size)...)
		if err := CheckRecord(bytes.Repeat(statement, 2*proofFields)); (err == nil) != sound {
			t.Errorf("a record whose statements have %d bytes gives %v", size, err)
		}
	}
}
