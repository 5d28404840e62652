package testbed

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func TestUploadsShareANarrowLink(t *testing.T) {
	const uploads, size, megabytes = 4, 1_000_000, 20
	narrow := &provider{link: newLink(megabytes)}
	front := narrow.before(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if got, err := io.ReadAll(r.Body); len(got) != size || err != nil {
			t.Errorf("the bucket read %d bytes: %v", len(got), err)
		}
	}))
	began := time.Now()
	var sending sync.WaitGroup
	for range uploads {
		sending.Go(func() {
			front.ServeHTTP(nil, httptest.NewRequest(http.MethodPut, "/bucket/a", bytes.NewReader(make([]byte, size))))
		})
	}
	sending.Wait()
	if took, least := time.Since(began), (uploads*size-linkBurstBytes)*time.Microsecond/megabytes; took < least {
		t.Errorf("the uploads took %v, and the link needs %v", took, least)
	}
}
