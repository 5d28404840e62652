package webhook

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
)

func TestAFullSpoolTakesMoreOnceSomeAreDelivered(t *testing.T) {
	const pair, size, most = "a/x to b/y lane 0", 100 << 10, 2 << 20
	s, err := openSpool(filepath.Join(t.TempDir(), "state"), "a/x")
	if err != nil {
		t.Fatal(err)
	}
	defer s.db.Close()
	s.most = most
	one := []message{{pair: pair, body: fmt.Appendf(nil, "%q", strings.Repeat("x", size))}}
	for range 3 {
		added := 0
		for err = nil; err == nil && added < 2*most/size; added++ {
			err = s.add(outcomes, one, new(ferryv1.Cursor))
		}
		if !errors.Is(err, errFull) || added < most/size/2 {
			t.Fatalf("after %d messages it gave %v", added, err)
		}
		// One is left, since an empty spool always has room.
		if err := s.drop(pair, int(s.waiting.Load())-1); err != nil || s.waiting.Load() != 1 {
			t.Fatalf("%d messages are left: %v", s.waiting.Load(), err)
		}
	}
}

func TestAFullDiskIsReportedAndWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &connector{Config: &Config{Config: connect.Config{Service: "a/x"}, State: "file"}, ctx: t.Context()}
		var shown []string
		began := time.Now()
		err := k.withRoom("reading outcomes", func() error {
			if shown = k.troubles.list(); time.Since(began) < time.Minute {
				return &fs.PathError{Op: "write", Path: "file", Err: syscall.ENOSPC}
			}
			return nil
		})
		if err != nil || !strings.Contains(fmt.Sprint(shown), "waits for room in file") || k.troubles.list() != nil {
			t.Errorf("it showed %q, and gave %v", shown, err)
		}
	})
}
