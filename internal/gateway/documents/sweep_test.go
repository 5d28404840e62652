package documents

import (
	"errors"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/document"
)

const twoDays = 48 * time.Hour

func TestNoOneClockEndsAnUploadsDay(t *testing.T) {
	for name, c := range map[string]struct {
		ledgerBehind, storeBehind time.Duration
		swept                     bool
	}{
		"all agree":                  {swept: true},
		"the gateway's is ahead":     {ledgerBehind: twoDays, storeBehind: twoDays},
		"only the ledger's is right": {ledgerBehind: twoDays},
		"only the store's is right":  {storeBehind: twoDays},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, t.TempDir())
			whole, cut := r.upload(), r.begin(document.Hash{1})
			r.age()
			r.ledger.behind, r.place.behind = c.ledgerBehind, c.storeBehind
			if r.sweep(); r.hasPart(whole) == c.swept || r.hasPart(cut) == c.swept {
				t.Errorf("the whole upload is there: %v, and the cut one: %v", r.hasPart(whole), r.hasPart(cut))
			}
		})
	}
}

func TestAStoresClockThatWasBehindDoesNotAgeAnUpload(t *testing.T) {
	r := newRig(t, t.TempDir())
	u := r.upload()
	r.age()
	_, err := r.date(t.Context(), "echo", u.folder)
	r.must(err)
	r.age()
	if r.sweep(); !r.hasPart(u) {
		t.Error("it is swept")
	}
}

// Whichever step a sweeper is paused before, an upload that ends meanwhile is either refused or kept.
func TestASweeperThatIsPausedDestroysNoDocumentThatWasConfirmed(t *testing.T) {
	for _, step := range []string{"put " + recordsFolder, "destroy echo/"} {
		sweeping := newRig(t, t.TempDir())
		r := newRig(t, sweeping.dir)
		var confirmed *upload
		late := r.begin(document.Hash{1})
		sweeping.place.before = func(verb, name string) error {
			if confirmed == nil && strings.HasPrefix(verb+" "+name, step) {
				confirmed = late
				if err := late.finish(t.Context()); errors.Is(err, errAbandoned) {
					confirmed = r.begin(document.Hash{1})
					r.must(confirmed.finish(t.Context()))
				} else {
					r.must(err)
				}
			}
			return nil
		}
		_, err := sweeping.shelf.abandon(t.Context(), "echo", late.folder)
		if r.must(err); !r.hasPart(confirmed) {
			t.Errorf("after a pause before %q, the document is gone", step)
		}
	}
}

// Such a gateway would finish a later transfer there while this one is paused before its destruction.
func TestNoFolderThatAnOlderGatewayFetchesIntoIsAbandoned(t *testing.T) {
	r := newRig(t, t.TempDir())
	begin := func(id document.ID) *fetch {
		f := &fetch{Keeper: r.Keeper, want: new(ledgerv1.Transfer), head: head{copyName: copyName{"echo", id}}}
		r.must(f.chooseFolder(t.Context()))
		return f
	}
	dropped := func(f *fetch) bool {
		part := partName("echo", f.head.folder, 0, document.Hash{})
		r.must(r.shelf.put(t.Context(), part, nil))
		f.head.Manifest = new(document.Manifest)
		f.leave(t.Context())
		there, err := r.shelf.has(t.Context(), part)
		r.must(err)
		return !there
	}
	if own := begin(document.ID{1}); own.head.folder == own.head.id.String() || !dropped(own) {
		t.Errorf("a transfer begins in %s, or its parts stay", own.head.folder)
	}
	older := document.ID{2}
	r.must(r.shelf.put(t.Context(), partName("echo", older.String(), 1, document.Hash{}), nil))
	if resumed := begin(older); resumed.head.folder != older.String() || dropped(resumed) {
		t.Errorf("an older gateway's transfer goes on in %s, or its parts are destroyed", resumed.head.folder)
	}
}
