package drive

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/harness/audit/network"
)

// probeLinks tries each of the ledger's ports with the wrong TLS, and each node with the wrong keys.
func (l *ledger) probeLinks(ctx context.Context) {
	for _, process := range slices.Concat(l.Gateways, l.Nodes) {
		l.probeTLS(ctx, process)
	}
	_, stranger, _ := ed25519.GenerateKey(nil)
	for _, n := range l.nodes {
		denied := func(name string, try func() error) {
			var got string
			_ = insist(ctx, func() error {
				err := try()
				if got = "accepted"; err == nil {
					return nil
				}
				if got = connect.CodeOf(err).String(); connect.CodeOf(err) == connect.CodeUnavailable {
					return err
				}
				return nil
			})
			l.found("roles", n.Name+": "+name, connect.CodePermissionDenied.String(), got)
		}
		readRoute := func(client ledgerv1connect.LedgerServiceClient) func() error {
			return func() error {
				_, err := client.ReadRoute(ctx, &ledgerv1.ReadRouteRequest{Peer: l.peers()[0].Name})
				return err
			}
		}
		readState := func(client ledgerv1connect.LedgerServiceClient) func() error {
			return func() error { _, err := client.Routes(ctx, &ledgerv1.RoutesRequest{}); return err }
		}
		denied("a stranger reads a route", readRoute(l.as(stranger, n.Process)))
		denied("the admin reads a route", readRoute(n.admin()))
		denied("a relay reads the state", readState(n.rogue))
		for name, try := range l.pryings(ctx, n) {
			denied("a relay "+name, try)
		}
		admins := *n.admins.Load()
		for _, former := range admins[:len(admins)-1] {
			denied("a replaced admin key reads the state", readState(former))
		}
	}
}

// probeTLS checks that a process is up and shows its pinned key, over TLS 1.3 and nothing older.
func (l *ledger) probeTLS(ctx context.Context, process network.Process) {
	for version, want := range map[uint16]bool{tls.VersionTLS12: false, tls.VersionTLS13: true} {
		dialer := tls.Dialer{Config: pinned(process.Key)}
		dialer.Config.MaxVersion = version
		connection, err := dialer.DialContext(ctx, "tcp", process.Address)
		if err == nil {
			connection.Close()
		}
		l.found("links", process.Name+" speaks "+tls.VersionName(version), fmt.Sprint(want), fmt.Sprint(err == nil))
	}
}
