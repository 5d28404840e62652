package process

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/gateway/documents"
	"tidewater.example/ferry/internal/gateway/front"
	"tidewater.example/ferry/internal/gateway/login"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/headroom"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/threads"
	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/memlimit"
)

func runGateway(ctx context.Context, p *process) error {
	l := p.Ledger
	if err := l.CheckAdapters(); err != nil {
		return hint.Next(err, "add some as docs/operate/cosmos.md describes, and then start this again")
	}
	headroom.Limit()
	memlimit.Keep()
	defer threads.Fit()()
	if err := p.Layout.WriteCertificate(l.Gateways[p.Index]); err != nil {
		p.Logger.Warn("cannot write the certificate that curl and Node take", "error", err)
	}
	limits := gateway.LimitsFor(l.BlockSteps, l.BlockBytes(), l.Interval(), l.Finality())
	if p.Repaced != nil {
		limits = p.Repaced.Limits
	}
	store := documents.Store{Named: p.Documents != "", Inherits: inheritsDocuments}
	location, folder, err := p.Layout.DocumentStore(l, p.Documents)
	if err == nil && location != "" {
		store.Place, err = blob.Open(location, folder)
	}
	if err != nil {
		return hint.Next(err, "check --documents, and see docs/apps/documents.md")
	}
	logins, err := login.New(ctx, p.Logins, p.Logger)
	if err != nil {
		return hint.Next(err, "correct that setting, as docs/operate/logins.md describes")
	}
	err = gateway.Run(ctx, gateway.Config{
		Network: p.Network.Name, Ledger: l.Name,
		Nodes:      ofNodes(p, func(place netfile.Process) []ledger.Node { return ledger.NodesOf(place.Ledger) }),
		Validators: light.OriginOf(p.Network.Name, l).KeptIn(p.Layout),
		Key:        p.PrivateKey, Listener: p.Listener,
		Front: front.Options{
			Host: p.Host, CertificateFile: p.CertificateFile, CertificateKeyFile: p.CertificateKeyFile,
			PreferCertificate: p.PreferCertificate, Origins: p.Origins,
		},
		Limits: limits, Witness: witnessOf(p), Documents: store, Logins: logins,
		Ready: p.Ready, Explain: p.Waiting, Logger: p.Logger, Metrics: p.Metrics,
	})
	if errors.Is(err, gateway.ErrOtherHistory) {
		return hint.Next(err,
			"if ledger %s was made afresh on purpose, start this gateway again; if not, restore the ledger's data",
			l.Name)
	}
	if errors.Is(err, gateway.ErrUnwitnessed) {
		return hint.Next(err, "make room on that disk, or let this user write there, and start it again")
	}
	if code := connect.CodeOf(err); code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated {
		return hint.Next(err, "have the admin of %s register this gateway, with `ferry admin gateway add`", l.Name)
	}
	return hint.Next(err, "check the network file, and any --certificate and --certificate-key, which take PEM files")
}

// inheritsDocuments lets a recovery take over the store. A rehearsal takes none from the real ledger, and keeps none
// from it.
func inheritsDocuments(own, marked string) bool {
	heir, errOwn := generation.Parse(own)
	last, errMarked := generation.Parse(marked)
	if errOwn != nil || errMarked != nil || heir.Rehearsal != last.Rehearsal {
		return errOwn == nil && last.Rehearsal
	}
	return generation.Compare(heir, last) > 0
}

func witnessOf(p *process) *gateway.Witness {
	if p.Ledger.TrustRoot != nil {
		return nil
	}
	seen := sighting.Seen(p.Layout.SeenFile(p.Name))
	return &gateway.Witness{Begin: seen.Begin, Note: seen.Note, Show: func(ctx context.Context) error {
		l := p.place().Ledger
		return seen.Show(ctx, ledger.NodesOf(l), directory.EnoughSeats(l), p.PrivateKey)
	}}
}
