package documents

import (
	"context"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/wire/document"
)

// brimming takes no object, however small, until something has been destroyed. A bucket at its quota does that.
type brimming struct {
	blob.Store
	hasRoom bool
}

func (b *brimming) Put(ctx context.Context, name string, content []byte) error {
	if !b.hasRoom {
		return syscall.ENOSPC
	}
	return b.Store.Put(ctx, name, content)
}

func (b *brimming) Destroy(ctx context.Context, folder string) error {
	b.hasRoom = true
	return b.Store.Destroy(ctx, folder)
}

func TestA5AnErasureMakesRoomInAFullStore(t *testing.T) {
	store, _ := blob.Open(t.TempDir(), "port")
	name := copyName{"echo", document.ID{1}}
	if err := store.Put(t.Context(), name.folderName()+"0.part", []byte("bytes")); err != nil {
		t.Fatal(err)
	}
	if err := (shelf{&brimming{Store: store}}).wipe(t.Context(), name); err != nil {
		t.Fatal(err)
	}
	if left, err := store.List(t.Context(), "echo/"); err != nil || len(left) != 1 || left[0].Name != name.tombstone() {
		t.Errorf("the store has %v, %v; want only the tombstone", left, err)
	}
}
