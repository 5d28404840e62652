package documents

import (
	"errors"
	"strings"
	"testing"
	"time"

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
