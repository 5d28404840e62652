package inspect

import (
	"context"
	"errors"
	"net"
	"syscall"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/transport/rpc"
)

// probe reaches one node or gateway by itself.
type probe struct {
	netfile.Process
	link *rpc.Client
	// outer is a stranger's link to the published address of a node that has an inner one.
	outer *rpc.Client
}

// probed is what one process said of itself.
type probed struct {
	// Down has no cause if the process serves.
	Down
	// said is nil unless it is a node of an own ledger.
	said    *ledgerv1.RoutesResponse
	survey  *ledgerv1.SurveyResponse
	recent  *tallyv1.RecentResponse
	gateway admin.GatewayHealth
}

// dial links to an own node as its admin, and to anything else as a stranger.
func (in *Inspector) dial(p netfile.Process) (*rpc.Client, error) {
	config := rpc.ClientConfig{Address: p.Reach(), Server: p.Key}
	if p.Role == netfile.RoleGateway {
		config.Options = []connecthttp.Option{connecthttp.WithGRPC()}
	} else if own := in.admins[p.Ledger.Name]; own != nil {
		config.Key = own.Key()
	}
	return rpc.NewClient(config)
}

// ask finds out whether the process serves. All that another member's node can show is that it refuses a stranger.
func (p probe) ask(ctx context.Context) probed {
	answer := probed{Down: Down{Name: p.Name, Role: p.Role, Address: p.Reach()}}
	var err error
	node := ledgerv1connect.NewLedgerServiceClient(p.link.Client)
	if p.Role == netfile.RoleGateway {
		if answer.gateway, err = admin.AskGateway(ctx, p.link.Client); err == nil && !answer.gateway.Serving {
			err = errors.New("it runs, but cannot reach its ledger or keep up with it, or is refused by it")
			answer.Runs = true
		}
	} else {
		answer.said, err = node.Routes(ctx, &ledgerv1.RoutesRequest{})
		said, worded := errors.AsType[*connect.Error](err)
		answer.Runs = worded && said.Unwrap() == nil // A failure of the connection has a cause.
	}
	if answer.said != nil {
		answer.survey, _ = node.Survey(ctx, &ledgerv1.SurveyRequest{}) // A node that fails now is no witness.
		answer.recent = p.askRecent(ctx)
	}
	if err != nil && !refused(err) {
		_, unconnected := errors.AsType[net.Error](err)
		answer.Cause, answer.Silent = explain(err), unconnected || errors.Is(err, rpc.ErrSilent) || ctx.Err() != nil
		answer.Hangs = answer.Silent && !errors.Is(err, syscall.ECONNREFUSED)
	}
	return answer
}

func refused(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
}
