package archive

import (
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/minio/minio-go/v7"
)

func TestASoundStoreFencesAndKeepsNoProbe(t *testing.T) {
	inEveryStore(t, func(t *testing.T, reopen func() Recovery) {
		r := reopen()
		must(t, r.Archive().Fences(t.Context()))
		if left, err := r.List(t.Context(), "probe", false); err != nil || len(left) > 0 {
			t.Errorf("the probe left %v, %v", left, err)
		}
	})
}

func TestAStoreIsUnfitOnlyOnceItHasShownAFlaw(t *testing.T) {
	// A flaw changes a request on its way to a sound store, or answers in its place.
	type flaw func(w http.ResponseWriter, r *http.Request) (answered bool)
	ignores := func(header string) flaw {
		return func(_ http.ResponseWriter, r *http.Request) bool { r.Header.Del(header); return false }
	}
	refuses := func(method string, status int, code string) flaw {
		return func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == method {
				refuse(w, status, code)
			}
			return r.Method == method
		}
	}
	for name, c := range map[string]struct {
		flaw
		unfit bool
	}{
		"ignores If-None-Match": {ignores("If-None-Match"), true},
		"ignores If-Match":      {ignores("If-Match"), true},
		"knows no condition":    {refuses(http.MethodPut, http.StatusNotImplemented, "NotImplemented"), true},
		"reads a late replica":  {refuses(http.MethodGet, http.StatusNotFound, "NoSuchKey"), true},
		"denies the node":       {refuses(http.MethodPut, http.StatusForbidden, "AccessDenied"), false},
		"lists late": {func(w http.ResponseWriter, r *http.Request) bool {
			lists := r.URL.Query().Has("prefix")
			if lists {
				_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
			}
			return lists
		}, true},
	} {
		sound := startFakeS3(t).Bucket
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: sound.Scheme, Host: sound.Host})
		front := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Del("ETag"); !c.flaw(w, r) {
				proxy.ServeHTTP(w, r)
			}
		})
		front.Path = sound.Path
		err := open(t, Config{Bucket: front}).Fences(t.Context())
		if err == nil || errors.Is(err, ErrUnfit) != c.unfit {
			t.Errorf("a store that %s gave %v", name, err)
		}
	}
}

func TestALockThatWillEndDoesNotPassForAPolicy(t *testing.T) {
	config, _ := startS3(t)
	config.Bucket.Path = "/locked"
	owner := open(t, config)
	client := owner.bucket.(*s3).client
	must(t, client.MakeBucket(t.Context(), "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	must(t, client.SetObjectLockConfig(t.Context(), "locked", new(minio.Compliance), new(uint(1)), new(minio.Days)))
	if err := owner.KeepsVersions(t.Context()); !errors.Is(err, ErrDestructible) {
		t.Errorf("with credentials that may delete versions, the probe gave %v", err)
	}
	must(t, openAllowed(t, config, `"s3:ListBucketVersions", "s3:GetObjectVersion"`).KeepsVersions(t.Context()))
	must(t, owner.Fences(t.Context())) // A lock takes the checksum of a conditional upload too.
}
