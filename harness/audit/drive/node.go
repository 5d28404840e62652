package drive

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/network"
)

// node is one node's ledger interface, as the ledger's admin and as the rogue.
type node struct {
	network.Process
	rogue ledgerv1connect.LedgerServiceClient
	// admins has a client for each admin key that the ledger has had.
	admins atomic.Pointer[[]ledgerv1connect.LedgerServiceClient]
}

func (n *node) admin() ledgerv1connect.LedgerServiceClient {
	admins := *n.admins.Load()
	return admins[len(admins)-1]
}

// readAdminKey makes the key that is now in the admin's file the one to use.
func (l *ledger) readAdminKey() error {
	key, err := l.network.Key("ledgers", l.Name, "admin.key")
	if err != nil {
		return err
	}
	for _, n := range l.nodes {
		var earlier []ledgerv1connect.LedgerServiceClient
		if admins := n.admins.Load(); admins != nil {
			earlier = *admins
		}
		n.admins.Store(new(append(earlier, l.as(key, n.Process))))
	}
	return nil
}

// as returns a client of the node that is known by a key.
func (d *driver) as(key ed25519.PrivateKey, process network.Process) ledgerv1connect.LedgerServiceClient {
	return ledgerv1connect.NewLedgerServiceClient(d.link(key, process))
}

func (d *driver) link(key ed25519.PrivateKey, process network.Process) *connect.Client {
	// Signing an empty template with a sound key cannot fail.
	certificate, _ := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	transport := d.transport(process)
	transport.TLSClientConfig.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}
	return client(&http.Client{Transport: transport}, process)
}

func (l *ledger) anyNode() *node { return l.nodes[mathrand.IntN(len(l.nodes))] }

// route reads what a node's finalized state says about a peer.
func (l *ledger) route(ctx context.Context, n *node, peer string) (*ferryv1.RouteStatus, error) {
	response, err := within(ctx, n.admin().Routes, &ledgerv1.RoutesRequest{})
	if err != nil {
		return nil, err
	}
	for _, r := range response.Routes {
		if r.Peer == peer {
			note(l.driver, &l.history.Routes, history.Route{Ledger: l.Name, Peer: peer, Height: response.Height,
				Head: r.Head, Acked: r.Acked, Cursor: r.Cursor, Frozen: r.Frozen})
			return r, nil
		}
	}
	return nil, fmt.Errorf("%s has no route with %s", n.Name, peer)
}

// fresh insists on reading from a node that has the last block heard so far.
func (l *ledger) fresh(ctx context.Context, read func(*node, *ledgerv1.InfoResponse) error) error {
	heard := l.height.Load()
	return insist(ctx, func() error {
		n := l.anyNode()
		info, err := within(ctx, n.rogue.Info, &ledgerv1.InfoRequest{})
		if err != nil {
			return err
		}
		if info.Height < heard {
			return fmt.Errorf("%s is at block %d, behind %d", n.Name, info.Height, heard)
		}
		return read(n, info)
	})
}

func (l *ledger) freshRoute(ctx context.Context, peer string) (status *ferryv1.RouteStatus, err error) {
	err = l.fresh(ctx, func(n *node, _ *ledgerv1.InfoResponse) (err error) {
		status, err = l.route(ctx, n, peer)
		return err
	})
	return status, err
}

func (l *ledger) blockTime(ctx context.Context) (at time.Time, err error) {
	err = l.fresh(ctx, func(_ *node, info *ledgerv1.InfoResponse) error {
		at = time.UnixMilli(info.TimeUnixMs)
		return nil
	})
	return at, err
}
