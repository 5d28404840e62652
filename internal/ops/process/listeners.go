package process

import (
	"cmp"
	"context"
	"errors"
	"net"
	"syscall"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/fronting"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// listenAt opens the addresses of a node or gateway. The inner and the outer have bounds of their own, so strangers
// cannot crowd out the member's own processes.
func (p *process) listenAt(ctx context.Context, place netfile.Process) (net.Listener, error) {
	address := cmp.Or(p.Listen, place.Reach())
	first, err := rpcserver.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	if p.Role == netfile.RoleLedger && place.Inner.Front != "" && storedGeneration(p).Rehearsal {
		return first, nil // The front would pass it the real node's callers.
	}
	if p.Listen == "" && listen.OnlyLocal(ctx, address) {
		p.Logger.Warn("no other machine can connect, since this one has its name for a loopback address: "+
			"mend /etc/hosts, or give --listen", "name", address, "listening", first.Addr().String())
	}
	if front := place.Inner.Front; front != "" {
		callers, err := fronting.Listen(front, p.PrivateKey, p.Latest.isInOffice, p.Logger)
		if err != nil {
			return nil, errors.Join(err, first.Close())
		}
		return listen.Join(first, rpcserver.Adopt(callers, fronting.MostIdle)), nil
	}
	if p.Listen != "" || address == place.Address {
		return first, nil
	}
	outer, err := rpcserver.Listen(ctx, place.Address)
	if _, unnamed := errors.AsType[*net.DNSError](err); unnamed || errors.Is(err, syscall.EADDRNOTAVAIL) {
		p.Logger.Info("this machine lacks the outer address, so something must pass that on to the inner one",
			"outer", place.Address, "inner", address, "reason", err)
		return first, nil
	} else if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	return listen.Join(first, outer), nil
}
