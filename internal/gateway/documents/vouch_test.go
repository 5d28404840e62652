package documents

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/registry"
)

func TestA2AnOldDocumentIsReadOnceForManyCallsWhichWaitForThat(t *testing.T) {
	r := newRig(t, t.TempDir())
	r.ledger.rules = registry.GuardedRules
	old := r.upload()
	r.age()
	r.must(r.shelf.writeHead(t.Context(), &old.head))
	fresh := r.upload()
	var reads atomic.Int64
	begun, release := make(chan struct{}, 8), make(chan struct{})
	r.place.reading = func(name string) error {
		if name == old.partName(0) || name == fresh.partName(0) {
			reads.Add(1)
			begun <- struct{}{}
			<-release
		}
		return nil
	}
	l := r.lookUp(old.copyName)
	select {
	case <-begun:
	case <-l.done:
	}
	if _, err := l.await(t.Context(), 0); !errors.Is(err, errReading) {
		t.Errorf("while the part is read, a call gets %v", err)
	}
	close(release)
	if size, err := l.await(t.Context(), time.Hour); size != old.Size {
		t.Fatalf("the size is %d: %v", size, err)
	}
	for _, u := range []*upload{old, fresh} {
		if size, err := r.shelf.soundSize(t.Context(), u.copyName, func() {}); size != u.Size || reads.Load() != 1 {
			t.Errorf("after %d reads, the size is %d: %v", reads.Load(), size, err)
		}
	}
}

func TestF11AFailureThatACallCouldNotWaitForIsToldToItsNextAttempt(t *testing.T) {
	r := newRig(t, t.TempDir())
	u, refused, release := r.upload(), errors.New("the bucket answers 503"), make(chan struct{})
	r.place.reading = func(string) error {
		<-release
		return refused
	}
	first := r.lookUp(u.copyName)
	if _, err := first.await(t.Context(), sharedWait); !errors.Is(err, errSlowStore) {
		t.Fatalf("the first attempt gets %v", err)
	}
	close(release)
	<-first.done
	ended := time.Now()
	r.place.reading = func(string) error {
		<-t.Context().Done()
		return refused
	}
	_, err := r.lookUp(u.copyName).await(t.Context(), sharedWait)
	if !errors.Is(err, refused) && time.Since(ended) < lateAnswerLasts/2 {
		t.Errorf("the next attempt gets %v", err)
	}
}
