package offsite

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// forgeStop has the first validator stop all that it may write to, and returns what keeps the others from going on.
func forgeStop(h *history, all []*validator) (halts error) {
	for _, v := range all {
		h.must(v.sign(1, 0))
	}
	faulty := all[0]
	h.must(folder{faulty.Site, h.generation}.stop(h.Context(), faulty.seat.Key.(ed25519.PrivateKey), "a lie"))
	h.want("the faulty validator's own block", faulty.sign(2, 0), ErrStopped)
	for _, v := range all[1:] {
		halts = errors.Join(halts, v.sign(2, 0), v.restart(*v.Site).sign(3, 0))
	}
	return halts
}

func TestAFaultyValidatorHaltsNoOtherThatHasAStoreOfItsOwn(t *testing.T) {
	l := newSpreadLedger(t)
	l.must(forgeStop(l.history, l.all))
}

func TestAFaultyValidatorHaltsNoOtherThatSharesItsStore(t *testing.T) {
	h := newHistory(t)
	halts := forgeStop(h, []*validator{h.validator(0), h.validator(1), h.validator(2), h.validator(3)})
	openbug.Shows(t, "One faulty validator can halt a fenced ledger whose nodes share a bucket", halts)
}

// giveLastAFaultyStore has that store list a manifest of a block, which it answers for as it likes.
func (l *spreadLedger) giveLastAFaultyStore(height uint64, send http.HandlerFunc) {
	planted := "port.recovery/" + l.name("c%012d.%s.%s", height, l.Readers(), tagOf(l.keys[3]))
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		prefix, listed := r.FormValue("prefix"), ""
		if prefix == "" {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Length", "1000000")
			send(w, r)
			return
		} else if strings.HasPrefix(planted, prefix) && !strings.Contains(planted[len(prefix):], "/") {
			listed = "<Contents><Key>" + planted + "</Key></Contents>"
		}
		fmt.Fprint(w, "<ListBucketResult>", listed, "</ListBucketResult>")
	}))
	l.Cleanup(store.Close)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		l.Setenv(name, "test")
	}
	l.all, l.dirs[3] = l.all[:3], store.URL+"/ferry"
	for seat, v := range l.all {
		v.restart(*l.in(l.open(l.dirs[seat], l.dirs)))
	}
}

func TestAFaultyStoreHoldsUpNeitherASignatureNorACheckpoint(t *testing.T) {
	for fault, send := range map[string]http.HandlerFunc{
		"it trickles": func(w http.ResponseWriter, r *http.Request) {
			for ; r.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
				fmt.Fprint(w, "x")
				w.(http.Flusher).Flush()
			}
		},
		"it breaks off": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "x") },
	} {
		t.Run(fault, func(t *testing.T) {
			l := newSpreadLedger(t)
			l.addMany(2)
			l.giveLastAFaultyStore(3, send)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			v := l.all[0]
			for _, sound := range l.all {
				due := attempt{sound.seat, l.last, l.export(), sound.Readers()}
				l.must(sound.putCheckpoint(ctx, due))
				due.state.Release()
			}
			if seen, err := v.look(ctx, l.root, 2); err != nil || seen.height != 2 {
				t.Errorf("it finds the checkpoint of block %d: %v", seen.height, err)
			}
			v.config.Rival = func(uint64) { t.Error("it has found a rival") }
			l.must(v.checkUnrivalled(ctx, v.seat, &ledgerv1.Block{Height: 3}))
		})
	}
}

func TestASpareTakesNoSilentStoreForOneWithoutACopy(t *testing.T) {
	l := newSpreadLedger(t)
	spare := l.rival().validator(-1).restart(*l.all[0].Site)
	l.must(l.all[1].sign(1, 0))
	l.want("a denial beside one copy", spare.CheckCurrent(t.Context()), nil)
	// Seats 1 and 2 have attested the block with seat 3, which is faulty and has left no copy.
	l.must(errors.Join(l.all[2].sign(1, 0), os.Rename(l.dirs[2], l.dirs[2]+".away")))
	if spare.CheckCurrent(t.Context()) == nil {
		t.Error("it denies the block")
	}
}

func TestASpareCountsEachSeatOfAStoreThatSeveralShare(t *testing.T) {
	l := newSpreadLedger(t)
	stores := append(l.dirs[:4:4], l.dirs[0])
	shared := *l.in(l.open(l.dirs[0], stores))
	spare := l.rival().validator(-1).restart(*l.in(l.open(l.dirs[3], stores)))
	l.must(l.all[0].restart(shared).sign(1, 0))
	l.want("a denial beside one copy", spare.CheckCurrent(t.Context()), nil)
	l.must(l.all[1].restart(shared).sign(1, 0))
	l.want("a denial beside two", spare.CheckCurrent(t.Context()), errOvertaken)
}
