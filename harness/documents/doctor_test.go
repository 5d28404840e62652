package documents_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestDoctorNamesAStoreThatCannotBeUsed(t *testing.T) {
	t.Parallel()
	absent := filepath.Join(t.TempDir(), "unmounted")
	w := start(t, func(_, customs *member) { customs.Documents = absent })
	w.Eventually("doctor", "troubled store", "customs.gateway0")
	w.Must(os.Mkdir(absent, 0o700))
	w.Succeeds("doctor")
}

func TestA2NothingIsStoredOrErasedInABareMountPoint(t *testing.T) {
	t.Parallel()
	point := filepath.Join(t.TempDir(), "store")
	if err := os.Mkdir(point, 0o700); err != nil {
		t.Fatal(err)
	}
	c := curl{world: start(t, func(port, _ *member) { port.Documents = point })}
	content := random(100)
	id := c.send("k", content)
	c.Must(os.Rename(point, point+".disk"))
	c.Must(os.Mkdir(point, 0o700))
	for range 2 {
		c.expect(503, "PUT", "/documents?service=echo", random(100))
		c.expect(503, "DELETE", "/documents/"+id+"?service=echo", nil)
		c.Eventually("doctor", "troubled store", "mount it again")
		c.Revive("port.gateway0")
	}
	c.Must(os.Remove(point)) // Only an empty directory can be.
	c.Must(os.Rename(point+".disk", point))

	c.expect(200, "DELETE", "/documents/"+id+"?service=echo", nil)
	if left := c.holders(point, content); left != nil {
		t.Errorf("the erasure leaves %v", left)
	}

	// An operator says that the store is lost for good.
	c.Must(os.Rename(point, point+".lost"))
	c.Must(os.MkdirAll(filepath.Join(point, "port"), 0o700))
	c.Must(os.WriteFile(filepath.Join(point, "port", "~store"), nil, 0o600))
	c.expectContent(c.port, c.send("afresh", content), content)
}
