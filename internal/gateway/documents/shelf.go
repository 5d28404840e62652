package documents

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/wire/document"
)

// shelf is the layout of a store. Gateways of release 0.7.0 read and write the same one.
//
//	SERVICE/ID/head             the name of the folder of its parts, and its manifest; written last
//	SERVICE/ID/doubt.N          that part was found damaged when it was read
//	SERVICE/FOLDER/N.HASH       a part; see folders.go
//	SERVICE/erased/ID           a tombstone, which outlasts a restore of the ledger
//	~names/SERVICE/NAME/RECORD  what is known for good of a folder or an ID; see folders.go
//	~uploads/SERVICE/KEY/FOLDER where the upload under some secret began; kept for good
//	~loose/SERVICE/FOLDER/MARK  written first, and kept until a call is known to have had the document; see sweep.go
//	~erasures/                  how far the ledger's log has been carried out; see erasures.go
//	~store                      whose it is; see owner.go
//
// A part's name has its hash, so whoever writes one writes the same bytes.
type shelf struct {
	store blob.Store
	// checks bounds the parts that are being read only to be checked.
	checks        *semaphore.Weighted
	reads, writes *pace
	// reread has the copyName of each old document that a look-up has lately found sound.
	reread *sync.Map
}

func newShelf(store blob.Store) shelf {
	return shelf{store, semaphore.NewWeighted(4 * partsAtOnce), newPace(), newPace(), new(sync.Map)}
}

const headName, doubtPrefix = "head", "doubt."

var (
	errErased  = errors.New("the document is erased")
	errDamaged = errors.New("the store has lost or damaged it")
)

// head describes a document that is whole.
type head struct {
	*document.Manifest
	copyName
	folder string
}

func (n copyName) folderName() string { return n.service + "/" + n.id.String() + "/" }

func (n copyName) tombstone() string { return n.service + "/erased/" + n.id.String() }

func partsOf(service, folder string) string { return service + "/" + folder + "/" }

func partName(service, folder string, position int, hash document.Hash) string {
	return fmt.Sprintf("%s%d.%x", partsOf(service, folder), position, hash)
}

func (h *head) partName(position int) string {
	return partName(h.service, h.folder, position, h.Parts[position])
}

// borrow returns a buffer for a part, or a sealed one.
func borrow() []byte { return spare.Get(document.PartBytes + document.SealOverhead) }

func (s shelf) put(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	return s.store.Put(ctx, name, content)
}

func (s shelf) get(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	return s.store.Get(ctx, name, buffer)
}

func (s shelf) putPart(ctx context.Context, name string, part []byte) error {
	carriage.Passed.Add(uint64(len(part)))
	return s.writes.move(ctx, func(ctx context.Context) error { return s.store.Put(ctx, name, part) })
}

// getPart returns errDamaged unless the store has the part as it should be. No listing shows a part that has decayed,
// so that is noted for whoever vouches for the document next.
func (s shelf) getPart(ctx context.Context, h *head, position int, buffer []byte) (part []byte, _ error) {
	err := s.reads.move(ctx, func(ctx context.Context) (err error) {
		part, err = s.store.Get(ctx, h.partName(position), buffer)
		return err
	})
	carriage.Passed.Add(uint64(len(part)))
	if err == nil && !h.Has(position, part) {
		doubt := fmt.Sprint(h.folderName(), doubtPrefix, position)
		if noted, _ := s.has(ctx, doubt); !noted {
			_ = s.put(ctx, doubt, nil) // The next read tries again.
		}
		err = errDamaged
	}
	if isLost(err) {
		return nil, fmt.Errorf("part %d of the document: %w", position, errDamaged)
	}
	return part, err
}

func (s shelf) has(ctx context.Context, name string) (bool, error) {
	_, err := s.get(ctx, name, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (s shelf) list(ctx context.Context, folder string) ([]blob.Object, error) {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	return s.store.List(ctx, folder)
}

func (s shelf) destroy(ctx context.Context, folder string) error {
	ctx, cancel := context.WithTimeout(ctx, destroyWait)
	defer cancel()
	return s.store.Destroy(ctx, folder)
}

// listAll is list for a folder that grows with the store.
func (s shelf) listAll(ctx context.Context, folder string) ([]blob.Object, error) {
	ctx, cancel := context.WithTimeout(ctx, bulkWait)
	defer cancel()
	return s.store.List(ctx, folder)
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// isLost reports whether the store has answered, and lacks what was asked for or has it wrong.
func isLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) }

const folderBytes = 2 * len(document.ID{})

func (s shelf) readHead(ctx context.Context, name copyName) (h head, err error) {
	stored, err := s.get(ctx, name.folderName()+headName, make([]byte, folderBytes+document.MaxManifestBytes))
	if err != nil {
		return h, err
	}
	folder := string(stored[:min(len(stored), folderBytes)])
	if _, err := document.ParseID(folder); err != nil {
		return h, errDamaged
	}
	manifest, err := document.DecodeManifest(stored[folderBytes:], name.id)
	if err != nil {
		return h, errDamaged
	}
	return head{manifest, name, folder}, nil
}

// writeHead follows the parts. An erasure may have passed meanwhile, and is then done again.
func (s shelf) writeHead(ctx context.Context, h *head) error {
	if err := s.put(ctx, h.folderName()+headName, h.Append([]byte(h.folder))); err != nil {
		return err
	}
	return s.checkNotErased(ctx, h.copyName)
}

// storedPart is an entry of a folder.
type storedPart struct {
	position int
	hash     document.Hash
}

func (s shelf) parts(ctx context.Context, service, folder string) (map[storedPart]blob.Object, error) {
	objects, err := s.list(ctx, partsOf(service, folder))
	return partsIn(objects), err
}

func partsIn(objects []blob.Object) map[storedPart]blob.Object {
	parts := make(map[storedPart]blob.Object, len(objects))
	for _, object := range objects {
		number, digits, _ := strings.Cut(path.Base(object.Name), ".")
		position, errNumber := strconv.Atoi(number)
		if hash, errHash := hex.DecodeString(digits); errNumber == nil && errHash == nil &&
			len(hash) == len(document.Hash{}) {
			parts[storedPart{position, document.Hash(hash)}] = object
		}
	}
	return parts
}

// survey returns the positions of the parts that a folder lacks, and of those that it has had written after some time.
func (h *head) survey(stored map[storedPart]blob.Object, since time.Time) (missing, written []int) {
	for position, hash := range h.Parts {
		if part := stored[storedPart{position, hash}]; part.Size != int64(h.PartSize(position)) {
			missing = append(missing, position)
		} else if part.Written.After(since) {
			written = append(written, position)
		}
	}
	return missing, written
}

// damaged reads some parts, and returns the positions of those that are not the document's.
func (s shelf) damaged(ctx context.Context, h *head, positions []int) ([]int, error) {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(partsAtOnce)
	sound := make([]bool, len(h.Parts))
	for _, position := range positions {
		reading.Go(func() error {
			if err := s.checks.Acquire(ctx, 1); err != nil {
				return err
			}
			defer s.checks.Release(1)
			buffer := borrow()
			_, err := s.getPart(ctx, h, position, buffer)
			if err != nil && !isLost(err) {
				return err
			}
			sound[position] = err == nil
			spare.Put(buffer)
			return nil
		})
	}
	err := reading.Wait()
	return slices.DeleteFunc(slices.Clone(positions), func(position int) bool { return sound[position] }), err
}

// readParts passes on checked parts in order, and reads ahead. prepare runs beside the others' reads, and may change a
// part in place. A part is valid until take returns.
func (s shelf) readParts(
	ctx context.Context, h *head, first, end, atOnce int, prepare func(position int, part []byte) []byte,
	take func(part []byte) error,
) error {
	type read struct {
		buffer, part []byte
		err          error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []chan read
	for next := first; next < end || len(ahead) > 0; ahead = ahead[1:] {
		for ; next < end && len(ahead) < atOnce; next++ {
			done, position := make(chan read, 1), next
			ahead = append(ahead, done)
			go func() {
				r := read{buffer: borrow()}
				if r.part, r.err = s.getPart(ctx, h, position, r.buffer); r.err == nil {
					r.part = prepare(position, r.part)
				}
				done <- r
			}()
		}
		select {
		case r := <-ahead[0]:
			if r.err == nil {
				r.err = take(r.part)
			}
			if r.err != nil {
				return r.err // The store's client may still be filling the buffer.
			}
			spare.Put(r.buffer)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
