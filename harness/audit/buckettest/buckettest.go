// Package buckettest is a directory that is served as an S3 bucket, for tests whose nodes must let go of blocks. It
// keeps every version, refuses to delete one, heeds the conditions of an upload, and checks no credentials.
package buckettest

import (
	"bytes"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// versionsDir has a folder for each object, with a link to each of its versions.
const versionsDir = ".versions"

// UseCredentials puts what a node needs to use a Bucket in the environment of this process, and so of its children.
func UseCredentials() {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_SESSION_TOKEN": "", "AWS_REGION": "local",
	} {
		_ = os.Setenv(name, value) // Only a malformed name fails.
	}
}

// Bucket is safe for concurrent use. The present version of each object is a file under its name.
type Bucket struct {
	// URL is for a ledger's `archive`.
	URL string
	// Down makes every request fail at once.
	Down atomic.Bool
	// MayPrune lets objects under LEDGER.recovery/ be deleted, as the manual's policy does.
	MayPrune atomic.Bool
	// Expires drops the versions of an object that is pruned, as a lifecycle rule would in time.
	Expires atomic.Bool
	dir     string
	server  *httptest.Server
	// changing makes one step of a condition and its write. An object's name picks the lock.
	changing [256]sync.Mutex
}

func (b *Bucket) lock(name string) (unlock func()) {
	mu := &b.changing[byte(crc32.ChecksumIEEE([]byte(name)))]
	mu.Lock()
	return mu.Unlock
}

// URLAt returns that of a Bucket at an address.
func URLAt(address string) string { return "http://" + address + "/bucket" }

// Start serves a directory at an address, until Close.
func Start(dir, address string) (*Bucket, error) {
	return StartBehind(dir, address, func(bucket http.Handler) http.Handler { return bucket })
}

// StartBehind is like Start, but requests go to the handler that front returns.
func StartBehind(dir, address string, front func(bucket http.Handler) http.Handler) (_ *Bucket, err error) {
	b := &Bucket{dir: dir}
	if _, err = os.Stat(dir); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	b.URL = URLAt(listener.Addr().String())
	b.server = &httptest.Server{Listener: listener, Config: &http.Server{Handler: front(http.HandlerFunc(b.serve))}}
	b.server.Start()
	return b, nil
}

// Close waits for the requests that have begun.
func (b *Bucket) Close() {
	b.server.Close()
}

func (b *Bucket) serve(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, "/bucket/")
	prunes := r.Method == http.MethodDelete && strings.Contains(name, ".recovery/") && !r.URL.Query().Has("versionId")
	switch {
	case strings.Contains(name+r.URL.Query().Get("prefix")+r.URL.Query().Get("versionId"), ".."):
		refuse(w, http.StatusBadRequest, "InvalidArgument")
	case prunes && b.MayPrune.Load() && !b.Down.Load():
		b.remove(w, name)
	case b.Down.Load() || r.Method != http.MethodGet && r.Method != http.MethodPut:
		refuse(w, http.StatusForbidden, "AccessDenied")
	case r.Method == http.MethodPut:
		b.put(w, r, name)
	case name == "":
		b.list(w, r.URL.Query().Get("prefix"), r.URL.Query().Has("versions"))
	default:
		b.get(w, r, name)
	}
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func (b *Bucket) path(names ...string) string { return path.Join(b.dir, path.Join(names...)) }

func (b *Bucket) put(w http.ResponseWriter, r *http.Request, name string) {
	version, versions := rand.Text(), b.path(versionsDir, name)
	upload := path.Join(path.Dir(versions), version)
	defer os.Remove(upload)
	sum, err := receive(upload, r)
	if err == nil {
		defer b.lock(name)()
		if !b.meetsConditions(w, r, name) {
			return
		}
		err = errors.Join(link(upload, path.Join(versions, version)), link(upload, b.path(name)))
	}
	if err != nil {
		refuse(w, http.StatusInternalServerError, "InternalError")
		return
	}
	w.Header().Set("ETag", sum.String())
	w.Header().Set("X-Amz-Version-Id", version)
}

// link renames only over a file that exists, since a rename between folders locks the whole file system.
func link(from, to string) error {
	if err := os.MkdirAll(path.Dir(to), 0o700); err != nil {
		return err
	} else if err := os.Link(from, to); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return os.Rename(from, to)
}

// meetsConditions refuses an upload that does not.
func (b *Bucket) meetsConditions(w http.ResponseWriter, r *http.Request, name string) bool {
	tag, mustBeFree := r.Header.Get("If-Match"), r.Header.Get("If-None-Match") == "*"
	if tag == "" && !mustBeFree {
		return true
	}
	switch present, err := os.ReadFile(b.path(name)); {
	case err != nil && tag != "":
		refuse(w, http.StatusNotFound, "NoSuchKey")
	case err == nil && (mustBeFree || tag != tagOf(present)):
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		return true
	}
	return false
}

func (b *Bucket) remove(w http.ResponseWriter, name string) {
	defer b.lock(name)()
	err := os.Remove(b.path(name))
	if err == nil && b.Expires.Load() {
		err = os.RemoveAll(b.path(versionsDir, name))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		refuse(w, http.StatusInternalServerError, "InternalError")
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (b *Bucket) get(w http.ResponseWriter, r *http.Request, name string) {
	if version := r.URL.Query().Get("versionId"); version != "" {
		name = path.Join(versionsDir, name, version)
	}
	content, err := os.ReadFile(b.path(name))
	if err != nil {
		refuse(w, http.StatusNotFound, "NoSuchKey")
		return
	}
	w.Header().Set("ETag", tagOf(content))
	http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
}

func (b *Bucket) list(w http.ResponseWriter, prefix string, versions bool) {
	type entry struct {
		Key     string
		Version string `xml:"VersionId,omitempty"`
	}
	var result struct {
		XMLName           xml.Name `xml:"ListBucketResult"`
		Contents, Version []entry
	}
	folder, start := path.Split(prefix)
	files, _ := os.ReadDir(b.path(folder)) // A folder with no object is absent.
	for _, file := range files {
		name := folder + file.Name()
		if !strings.HasPrefix(file.Name(), start) {
			continue
		} else if !versions {
			result.Contents = append(result.Contents, entry{Key: name})
			continue
		}
		kept, _ := os.ReadDir(b.path(versionsDir, name))
		for _, version := range kept {
			result.Version = append(result.Version, entry{name, version.Name()})
		}
	}
	_ = xml.NewEncoder(w).Encode(result) // A client that has gone needs no answer.
}
