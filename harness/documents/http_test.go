package documents_test

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
)

// curl makes plain requests of one of port's gateways.
type curl struct {
	*world
	gateway int
	token   string
}

func (c curl) try(method, path string, body io.Reader, length int64, header ...string) (*http.Response, error) {
	gateway := c.Network.Ledger("port").Gateways[c.gateway]
	config, err := identity.ClientTLS(nil, gateway.Key)
	c.Must(err)
	req, err := http.NewRequestWithContext(c.Ctx, method, "https://"+gateway.Address+path, body)
	c.Must(err)
	req.ContentLength = cmp.Or(length, req.ContentLength)
	req.Header.Set("Authorization", "Bearer "+cmp.Or(c.token, c.Token("port")))
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	return (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(req)
}

func (c curl) expect(status int, method, path string, body []byte, header ...string) (string, http.Header) {
	c.Helper()
	res, err := c.try(method, path, bytes.NewReader(body), 0, header...)
	c.Must(err)
	defer res.Body.Close()
	answer, err := io.ReadAll(res.Body)
	if err != nil || res.StatusCode != status {
		c.Fatalf("%s %s: %s, want %d: %.300s %v", method, path, res.Status, status, answer, err)
	}
	return string(answer), res.Header
}

var idPattern = regexp.MustCompile(`[0-9a-f]{64}`)

func TestPlainHTTPUploadsReadsRangesAndErases(t *testing.T) {
	t.Parallel()
	c := curl{world: start(t, nil)}
	content := random(2*mib + 500)
	answer, _ := c.expect(200, "PUT", fmt.Sprintf("/documents?service=echo&name=a.html&sha256=%x",
		sha256.Sum256(content)),
		content, "Content-Type", "text/html")
	path := "/documents/" + idPattern.FindString(answer) + "?service=echo"
	c.gateway = 1
	if got, header := c.expect(200, "GET", path, nil); got != string(content) ||
		header.Get("Content-Type") != "text/html" ||
		header.Get("Content-Disposition") != "attachment; filename=a.html" {
		t.Errorf("it comes with %v, and %d bytes", header, len(got))
	}
	for ranges, want := range map[string][]byte{
		"bytes=0-0": content[:1], "bytes=1048570-1048580": content[1048570:1048581],
		"bytes=-600": content[len(content)-600:],
	} {
		if got, _ := c.expect(206, "GET", path, nil, "Range", ranges); got != string(want) {
			t.Errorf("%s gives other bytes", ranges)
		}
	}
	c.expect(416, "GET", path, nil, "Range", "bytes=9999999-")
	c.expect(404, "GET", strings.Replace(path, "=echo", "=desk", 1), nil)
	c.expect(400, "GET", "/documents/..%2f..%2fnetwork.toml?service=echo", nil)

	c.OK("admin", "token", "create", "port", "clerk", "--services", "desk")
	clerk, err := identity.LoadToken(c.Layout.Token("port", "clerk"))
	c.Must(err)
	curl{c.world, 0, clerk}.expect(403, "GET", path, nil)
	curl{c.world, 0, clerk}.expect(403, "DELETE", path, nil)
	curl{c.world, 0, "wrong"}.expect(401, "GET", path, nil)

	c.expect(200, "DELETE", path, nil)
	c.expect(200, "DELETE", path, nil)
	c.expect(410, "GET", path, nil)
}

func TestABadUploadIsRefusedAndACutOneIsResumed(t *testing.T) {
	t.Parallel()
	c := curl{world: start(t, nil)}
	content := random(3*mib + 500)
	answer, _ := c.expect(400, "PUT", "/documents?service=echo&sha256="+strings.Repeat("00", 32), content)
	if !strings.Contains(answer, "SHA-256") || c.holders(c.store("port"), content) != nil {
		t.Errorf("a wrong hash gets %s, and leaves %v", answer, c.holders(c.store("port"), content))
	}
	c.expect(400, "PUT", "/documents?service=echo", nil)
	c.expect(400, "PUT", "/documents?service=echo&upload=guessable", content[:1])
	endless, feed := io.Pipe()
	defer feed.Close()
	res, err := c.try("PUT", "/documents?service=echo", endless, limit.DocumentBytes+1)
	c.Must(err)
	if answer, _ := io.ReadAll(res.Body); res.Body.Close() != nil || !bytes.Contains(answer, []byte("1 GiB")) {
		t.Errorf("one past the limit gets %s: %s", res.Status, answer)
	}

	path := "/documents?service=echo&upload=" + rand.Text()
	cut := io.MultiReader(bytes.NewReader(content[:2*mib+mib/2]), iotest.ErrReader(errors.New("cut")))
	if res, err := c.try("PUT", path, cut, int64(len(content))); err == nil {
		t.Fatalf("a cut upload gets %s, %v", res.Status, res.Body.Close())
	}
	c.gateway = 1
	c.Until("the whole parts are stored", func() bool {
		answer, _ := c.expect(200, "GET", path, nil)
		return strings.Contains(answer, fmt.Sprint(2*mib))
	})
	c.expect(400, "PUT", fmt.Sprint(path, "&offset=", 3*mib), content[3*mib:])
	rest := fmt.Sprintf("%s&offset=%d&sha256=%x", path, 2*mib, sha256.Sum256(content))
	answer, _ = c.expect(200, "PUT", rest, content[2*mib:])
	id := idPattern.FindString(answer)
	c.expectContent(c.port, id, content)

	// The same upload gives the same ID, so it must not bring back what is erased.
	c.expect(200, "DELETE", "/documents/"+id+"?service=echo", nil)
	if c.expect(410, "PUT", path, content); c.holders(c.store("port"), content) != nil {
		t.Error("an upload that is repeated after the erasure leaves the bytes")
	}
}

// beginUpload sends the beginning of a body, and tells the answer's status, or zero if there is none.
func (c curl) beginUpload(path string, beginning []byte) (feed *io.PipeWriter, answered <-chan int) {
	body, feed := io.Pipe()
	c.Cleanup(func() { feed.CloseWithError(io.ErrClosedPipe) })
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if res, err := c.try("PUT", path, body, 0); err == nil {
			status <- res.StatusCode
			_ = res.Body.Close()
		}
	}()
	_, err := feed.Write(beginning)
	c.Must(err)
	return feed, status
}

func TestAnUploadIsKnownByItsSecretAlone(t *testing.T) {
	t.Parallel()
	c := curl{world: start(t, nil)}
	bare, content := "/documents?service=echo&upload="+rand.Text(), random(2*mib)
	feed, _ := c.beginUpload(bare+"&name=bill.pdf", content[:mib+mib/2])
	c.Until("a part is stored", func() bool { return c.parts("port") != nil })
	feed.CloseWithError(io.ErrClosedPipe)
	if answer, _ := c.expect(200, "GET", bare, nil); !strings.Contains(answer, fmt.Sprint(mib)) {
		t.Errorf("with one part stored, the answer is %s", answer)
	}
	c.expect(400, "PUT", bare+"&name=invoice.pdf", random(100))
	answer, _ := c.expect(200, "PUT", fmt.Sprint(bare, "&name=bill.pdf&offset=", mib), content[mib:])
	c.expectContent(c.port, idPattern.FindString(answer), content)
}

func TestAnUploadEndsWithItsToken(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	w.OK("admin", "token", "create", "port", "clerk", "--services", "echo")
	clerk, err := identity.LoadToken(w.Layout.Token("port", "clerk"))
	w.Must(err)
	feed, answered := curl{w, 0, clerk}.beginUpload("/documents?service=echo&upload="+rand.Text(), random(mib+mib/2))
	w.Until("a part is stored", func() bool { return w.parts("port") != nil })
	w.OK("admin", "token", "remove", "port", "clerk")
	_, _ = feed.Write(random(4 * mib)) // The connection may be gone.
	w.Must(feed.Close())
	if status := <-answered; status == http.StatusOK || len(w.parts("port")) != 1 {
		t.Errorf("the upload gets %d, and leaves %v", status, w.parts("port"))
	}
}
