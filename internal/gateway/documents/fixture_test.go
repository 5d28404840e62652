package documents

import (
	"context"
	"crypto/rand"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// fakeLedger has the service echo, which no call has given a document, and logs every erasure that it is asked for.
type fakeLedger struct {
	Gateway
	generation string
	// behind is how far its clock is behind the gateway's.
	behind time.Duration
	mu     sync.Mutex
	log    []*ferryv1.Erasure
	rules  uint32
	strays []txn.Op
}

func (l *fakeLedger) Registry() *registry.Registry {
	return &registry.Registry{Versions: registry.Versions{Rules: l.rules}, Services: []registry.Service{{Name: "echo"}}}
}

func (l *fakeLedger) Registered(context.Context, string) (*registry.Service, *ferryv1.Failure) {
	return &registry.Service{Name: "echo"}, nil
}

func (l *fakeLedger) LedgerTime() time.Time { return time.Now().Add(-l.behind) }

func (l *fakeLedger) Read(
	_ context.Context, req *ledgerv1.DocumentsRequest,
) (*ledgerv1.DocumentsResponse, *ferryv1.Failure) {
	l.mu.Lock()
	defer l.mu.Unlock()
	const page = 2
	res := &ledgerv1.DocumentsResponse{InUse: true, Generation: l.generation, LastErasure: uint64(len(l.log))}
	for _, e := range l.log {
		if len(req.Id) > 0 && e.Id == document.ID(req.Id).String() {
			res.Erasure = e
		}
		if req.ErasuresFrom > 0 && e.Number >= req.ErasuresFrom && len(res.Erasures) < page {
			res.Erasures = append(res.Erasures, e)
		}
	}
	return res, nil
}

func (l *fakeLedger) Submit(_ context.Context, op txn.Op) submit.Reply {
	if op.Action == txn.Erase || op.Action == txn.Sweep {
		l.erase(document.ID(op.Body))
	}
	if op.Action == txn.Strayed {
		l.strays = append(l.strays, op)
	}
	return submit.Reply{}
}

func (l *fakeLedger) erase(id document.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.log = append(l.log, &ferryv1.Erasure{Number: uint64(len(l.log)) + 1, Service: "echo", Id: id.String()})
}

// hooked lets a test fail or delay a store's changes, and set its clock.
type hooked struct {
	blob.Place
	before  func(verb, name string) error
	reading func(name string) error
	behind  time.Duration
}

func (h *hooked) Put(ctx context.Context, name string, content []byte) error {
	if err := h.before("put", name); err != nil {
		return err
	}
	return h.Place.Put(ctx, name, content)
}

func (h *hooked) Get(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	if h.reading != nil {
		if err := h.reading(name); err != nil {
			return nil, err
		}
	}
	return h.Place.Get(ctx, name, buffer)
}

func (h *hooked) Destroy(ctx context.Context, folder string) error {
	if err := h.before("destroy", folder); err != nil {
		return err
	}
	return h.Place.Destroy(ctx, folder)
}

func (h *hooked) Try(ctx context.Context) (time.Time, error) {
	now, err := h.Place.Try(ctx)
	return now.Add(-h.behind), err
}

// rig is a Keeper on a directory.
type rig struct {
	*testing.T
	*Keeper
	ledger *fakeLedger
	place  *hooked
	dir    string
}

func newRig(t *testing.T, dir string) *rig {
	place, _ := blob.Open(dir, "port")
	r := &rig{T: t, ledger: new(fakeLedger), dir: dir}
	r.place = &hooked{Place: place, before: func(string, string) error { return nil }}
	r.Keeper = New(r.ledger, Config{
		Network: "test", Ledger: "port", Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Store: Store{Place: r.place, Inherits: func(own, marked string) bool { return own > marked }},
	})
	return r
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

// begin stores the one part of an upload.
func (r *rig) begin(nonce document.Hash) *upload {
	content := []byte(rand.Text())
	u := &upload{Keeper: r.Keeper, head: head{Manifest: &document.Manifest{Label: document.Label{Nonce: nonce}}}}
	u.service, u.home, u.Size = "echo", homeOf(&u.Label), uint64(len(content))
	u.Parts = []document.Hash{u.Salt().OfPart(content)}
	r.must(u.recall(r.Context()))
	r.must(r.shelf.mark(r.Context(), "echo", u.folder, openMark))
	r.must(r.shelf.put(r.Context(), u.partName(0), content))
	return u
}

func (r *rig) upload() *upload {
	var nonce document.Hash
	_, _ = rand.Read(nonce[:])
	u := r.begin(nonce)
	r.must(u.finish(r.Context()))
	return u
}

func (r *rig) hasPart(u *upload) bool {
	_, err := os.Stat(filepath.Join(r.dir, "port", u.partName(0)))
	return err == nil
}

// age has the store date all that it has two days ago.
func (r *rig) age() {
	r.must(filepath.WalkDir(r.dir, func(path string, _ fs.DirEntry, _ error) error {
		return os.Chtimes(path, time.Time{}, time.Now().Add(-twoDays))
	}))
}

func (r *rig) sweep() { r.must(r.Keeper.sweep(r.Context(), time.Now(), true)) }
