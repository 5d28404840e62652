package rpcserver

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// breakable is a writer whose read deadline breaks the request's body, as a server's does.
type breakable struct {
	http.ResponseWriter
	body io.Closer
}

func (w breakable) SetReadDeadline(time.Time) error { return w.body.Close() }

// uploads are so many requests from one host, each on its own connection. Each sends pieces of some bytes, one after
// every pause, and must be cut within cutBy, or never if that is zero.
type uploads struct {
	host                 string
	count, pieces, bytes int
	pause, cutBy         time.Duration
}

func (u uploads) send(server http.Handler, port int) (cut bool, took time.Duration) {
	from, to := io.Pipe()
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		defer to.Close()
		for range u.pieces {
			time.Sleep(u.pause)
			if _, err := to.Write(make([]byte, u.bytes)); err != nil {
				return
			}
		}
	})
	request, answer, began := httptest.NewRequest(http.MethodPost, "/", from), httptest.NewRecorder(), time.Now()
	request.RemoteAddr = fmt.Sprint(u.host, ":", port)
	server.ServeHTTP(breakable{answer, from}, request)
	return answer.Code == http.StatusRequestTimeout, time.Since(began)
}

func uploadServer() http.Handler {
	return withDeadlines(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); errors.Is(err, ErrStalled) {
			w.WriteHeader(http.StatusRequestTimeout)
		}
	}), nil)
}

func TestUploadsThatShareALinkAreJudgedByTheirShares(t *testing.T) {
	const second = time.Second
	busy := uploads{"a", 1, 400, 2 * slowestBytes, second, 0}
	for name, groups := range map[string][]uploads{
		"each has under the slowest rate":    {{"a", 200, 34, 6000, second, 0}},
		"each waits long for its next frame": {{"a", 20, 3, 16 << 10, 3 * stallWait, 0}, busy},
		"all stop":                           {{"a", 200, 1, 1, time.Hour, stallWait}},
		"all drip":                           {{"a", 200, 100, 1, second, stallWait + second}},
		"one stops on a busy link":           {{"a", 1, 1, 1, time.Hour, 2*stallWait + second}, busy},
		"one drips on a busy link":           {{"a", 1, 100, 1, second, 2*stallWait + second}, busy},
		"many stop on a busy link":           {{"a", 200, 1, 1, time.Hour, longestPause}, busy},
		"another link is busy":               {{"b", 200, 1, 1, time.Hour, stallWait}, busy},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := uploadServer()
				var all sync.WaitGroup
				for _, u := range groups {
					for port := range u.count {
						all.Go(func() {
							if cut, took := u.send(server, port); cut != (u.cutBy > 0) || cut && took > u.cutBy {
								t.Errorf("one of %+v ended after %v, cut: %v", u, took, cut)
							}
						})
					}
				}
				all.Wait()
			})
		})
	}
}

func TestUploadsFromManyAddressesShareTheServersLink(t *testing.T) {
	const hosts = 200
	for name, upload := range map[string]uploads{
		"each has under the slowest rate": {pieces: 34, bytes: 6000, pause: time.Second},
		"all drip":                        {pieces: 100, bytes: 1, pause: time.Second, cutBy: stallWait + time.Second},
		"all stop":                        {pieces: 1, bytes: 1, pause: time.Hour, cutBy: stallWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := uploadServer()
			var all sync.WaitGroup
			var wrong atomic.Int32
			for host := range hosts {
				u := upload
				u.host = fmt.Sprint("h", host)
				all.Go(func() {
					if cut, took := u.send(server, 1); cut != (u.cutBy > 0) || cut && took > u.cutBy {
						wrong.Add(1)
					}
				})
			}
			if all.Wait(); wrong.Load() > 0 {
				t.Errorf("%s: %d of %d uploads were misjudged", name, wrong.Load(), hosts)
			}
		})
	}
}
