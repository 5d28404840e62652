package archive

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func clearEnvironment(t *testing.T) {
	for _, name := range []string{
		"AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_SHARED_CREDENTIALS_FILE",
		"AWS_PROFILE",
	} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_REGION", "us-east-1")
}

func serve(t *testing.T, handler http.HandlerFunc) *url.URL {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", "stored")
		handler(w, r)
	}))
	t.Cleanup(server.Close)
	address, err := url.Parse(server.URL + "/ferry")
	must(t, err)
	return address
}

// behind opens an archive whose store is the handler.
func behind(t *testing.T, handler http.HandlerFunc) *Archive {
	clearEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	return open(t, Config{Bucket: serve(t, handler), Secret: secret})
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestOnlyTheStoreCanSayThatAnObjectIsMissing(t *testing.T) {
	router := behind(t, http.NotFound)
	_, err := get(t.Context(), router.bucket, object{name: "object"}, mostObjectBytes)
	if err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("a router's 404 gave %v", err)
	}
	store := behind(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusNotFound, "NoSuchKey") })
	if _, err := get(t.Context(), store.bucket, object{name: "object"}, mostObjectBytes); !errors.Is(err, ErrMissing) {
		t.Errorf("the store's 404 gave %v", err)
	}
}

func TestAProxysPageIsNoUploadNoListingAndNoDamage(t *testing.T) {
	page := func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = io.WriteString(w, "<html><body>Back soon.</body></html>")
	}
	a, blank := behind(t, page), behind(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Del("ETag") })
	var requests sync.WaitGroup
	for name, request := range map[string]func() error{
		"an upload":              func() error { return a.bucket.put(t.Context(), "object", nil) },
		"an upload with no ETag": func() error { return blank.bucket.put(t.Context(), "object", nil) },
		"a listing":              func() error { _, err := a.list(t.Context(), "object", false); return err },
		"a read": func() error {
			_, err := a.Recovery().Get(t.Context(), Object{Name: "object"})
			return err
		},
	} {
		requests.Go(func() {
			if err := request(); err == nil || IsLoss(err) {
				t.Errorf("%s gave %v", name, err)
			}
		})
	}
	requests.Wait()
}

func TestOnlyAWholePageCountsAsAListing(t *testing.T) {
	const whole = `<?xml version="1.0"?> <List%[1]sResult><%[2]s><Key>object</Key></%[2]s></List%[1]sResult>`
	for name, page := range map[string]string{
		"an error inside a 200": "<?xml version=\"1.0\"?>\n  <Error><Code>InternalError</Code></Error>",
		"another document":      "<LocationConstraint/>",
		"nothing":               "",
		"half a page":           "<ListBucketResult><IsTruncated>false</IsTruncated>",
	} {
		for versions, then := range map[bool]string{
			false: fmt.Sprintf(whole, "Bucket", "Contents"), true: fmt.Sprintf(whole, "Versions", "Version"),
		} {
			var asked atomic.Bool
			a := behind(t, func(w http.ResponseWriter, _ *http.Request) {
				_, _ = io.WriteString(w, map[bool]string{false: page, true: then}[asked.Swap(true)])
			})
			found, err := a.list(t.Context(), "object", versions)
			if err == nil && len(found) != 1 || err != nil && (IsLoss(err) || name != "half a page") {
				t.Errorf("after %s, a listing (of versions: %v) gave %v, %v", name, versions, found, err)
			}
		}
	}
}

func TestAnUploadHasAChecksumAndOutlastsASlowDown(t *testing.T) {
	content, attempts := []byte("blocks"), new(atomic.Int32)
	sum := md5.Sum(content)
	a := behind(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(sum[:]) {
			refuse(w, http.StatusBadRequest, "InvalidRequest")
		} else if attempts.Add(1) <= 3 {
			refuse(w, http.StatusServiceUnavailable, "SlowDown")
		}
	})
	must(t, a.bucket.put(t.Context(), "object", content))
}

func TestAConditionalUploadOfAnySizeHasASignedChecksum(t *testing.T) {
	a := behind(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		sum := binary.BigEndian.AppendUint32(nil, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
		if r.Header.Get(crcHeader) != base64.StdEncoding.EncodeToString(sum) || r.Header.Get("Content-Md5") != "" ||
			!strings.Contains(r.Header.Get("Authorization"), strings.ToLower(crcHeader)) {
			refuse(w, http.StatusBadRequest, "BadDigest")
		}
	})
	for _, size := range []int{0, 1, smallUploadBytes, smallUploadBytes + 1} {
		must(t, a.bucket.swap(t.Context(), "object", Absent, []byte(strings.Repeat("x", size))))
	}
}

func TestATransferThatStopsHalfWayFails(t *testing.T) {
	defer func(usual time.Duration) { stallLimit = usual }(stallLimit)
	stallLimit = 200 * time.Millisecond
	a := behind(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "8")
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = io.WriteString(w, "half")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	_, err := get(t.Context(), a.bucket, object{name: "object"}, mostObjectBytes)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestAnAnswerThatIsCutIsAskedForAgain(t *testing.T) {
	const content = "<ListBucketResult><Contents><Key>object</Key></Contents></ListBucketResult>"
	for _, cuts := range []int32{2, 100} {
		var asked atomic.Int32
		a := behind(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(len(content)))
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			if turn := asked.Add(1); turn <= cuts {
				_, _ = io.WriteString(w, content[:40-turn])
			} else {
				_, _ = io.WriteString(w, content)
			}
		})
		got, errGet := get(t.Context(), a.bucket, object{name: "object"}, mostObjectBytes)
		asked.Store(0)
		listed, errList := a.list(t.Context(), "object", false)
		if cuts > mostCuts && (!errors.Is(errGet, ErrUnanswered) || !errors.Is(errList, ErrUnanswered)) ||
			cuts <= mostCuts && (string(got) != content || len(listed) != 1) {
			t.Errorf("after %d cuts it has %q (%v), and lists %v (%v)", cuts, got, errGet, listed, errList)
		}
	}
}

func TestTemporaryCredentialsAreReadAgain(t *testing.T) {
	// It trades a token for a key of the same name, which has expired already.
	tokenService := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("RoleArn") != "archiver" {
			refuse(w, http.StatusForbidden, "AccessDenied")
			return
		}
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/">
			<AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>%s</AccessKeyId>
			<SecretAccessKey>secret</SecretAccessKey><Expiration>2001-01-01T00:00:00Z</Expiration></Credentials>
			</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, r.FormValue("WebIdentityToken"))
	})
	for variable, format := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": "[default]\naws_access_key_id = %s\naws_secret_access_key = secret\n",
		"AWS_WEB_IDENTITY_TOKEN_FILE": "%s",
	} {
		file, signedWith := filepath.Join(t.TempDir(), "credentials"), make(chan string, 1)
		clearEnvironment(t)
		t.Setenv(variable, file)
		t.Setenv("AWS_ENDPOINT_URL_STS", tokenService.String())
		t.Setenv("AWS_ROLE_ARN", "archiver")
		store := serve(t, func(_ http.ResponseWriter, r *http.Request) { signedWith <- r.Header.Get("Authorization") })
		a := open(t, Config{Bucket: store, Secret: secret})
		for _, id := range []string{"first", "second"} {
			must(t, os.WriteFile(file, fmt.Appendf(nil, format, id), 0o600))
			must(t, a.bucket.put(t.Context(), "object", nil))
			if header := <-signedWith; !strings.Contains(header, "Credential="+id+"/") {
				t.Errorf("with %s holding the %s credentials, a request had %q", variable, id, header)
			}
		}
	}
}
