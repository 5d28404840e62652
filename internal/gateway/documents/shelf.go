package documents

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"syscall"

	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/wire/document"
)

// shelf is the layout of a store:
//
//	SERVICE/ID/head             the name of the folder of its parts, and its manifest; written last
//	SERVICE/FOLDER/N.HASH       a part. The folder is the ID, unless the document was uploaded here
//	SERVICE/erased/ID           a tombstone, which outlasts a restore of the ledger
//	~loose/SERVICE/FOLDER/MARK  written first, and kept until a call is known to have had the document
//	~names/SERVICE/FOLDER/ID    the one document that an upload's name has given; kept for good
//	~erasures/done              the last entry of the ledger's log that has been carried out
//
// A part's name has its hash, so whoever writes one writes the same bytes.
type shelf struct{ store blob.Store }

// These are the marks of a loose folder, beside a document's ID.
const (
	looseFolder = "~loose/"
	// openMark is an upload's, whose ID is not known yet.
	openMark = "open"
	// sweptMark says that such an upload is being destroyed.
	sweptMark = "swept"
)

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

func marksOf(service, folder string) string { return looseFolder + partsOf(service, folder) }

func claimsOf(service, folder string) string { return "~names/" + partsOf(service, folder) }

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
	carriage.Passed.Add(uint64(len(content)))
	return s.store.Put(ctx, name, content)
}

func (s shelf) get(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	content, err := s.store.Get(ctx, name, buffer)
	carriage.Passed.Add(uint64(len(content)))
	return content, err
}

func (s shelf) has(ctx context.Context, name string) (bool, error) {
	_, err := s.get(ctx, name, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (s shelf) mark(ctx context.Context, service, folder, mark string) error {
	return s.put(ctx, marksOf(service, folder)+mark, nil)
}

// claims returns the documents for which a folder has been claimed. It has several only if their uploads raced.
func (s shelf) claims(ctx context.Context, service, folder string) ([]document.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	claims, err := s.store.List(ctx, claimsOf(service, folder))
	return idsIn(claims), err
}

const folderBytes = 2 * len(document.ID{})

// readHead returns the folder too if the manifest is damaged.
func (s shelf) readHead(ctx context.Context, name copyName) (h head, err error) {
	stored, err := s.get(ctx, name.folderName()+"head", make([]byte, folderBytes+document.MaxManifestBytes))
	if err != nil {
		return h, err
	}
	folder := string(stored[:min(len(stored), folderBytes)])
	if _, err := document.ParseID(folder); err != nil {
		return h, errDamaged
	}
	h.copyName, h.folder = name, folder
	if h.Manifest, err = document.DecodeManifest(stored[folderBytes:], name.id); err != nil {
		return h, errDamaged
	}
	return h, nil
}

// writeHead follows the parts. An erasure may have passed meanwhile, and is then done again.
func (s shelf) writeHead(ctx context.Context, h *head) error {
	if err := s.put(ctx, h.folderName()+"head", h.Append([]byte(h.folder))); err != nil {
		return err
	}
	return s.checkNotErased(ctx, h.copyName)
}

func (s shelf) checkNotErased(ctx context.Context, name copyName) error {
	erased, err := s.has(ctx, name.tombstone())
	if !erased {
		return err
	}
	if err := s.wipe(ctx, name); err != nil {
		return err
	}
	return errErased
}

// wipe leaves only a tombstone. That goes first, for whoever is writing the document to find.
func (s shelf) wipe(ctx context.Context, name copyName) error {
	err := s.put(ctx, name.tombstone(), nil)
	if isFull(err) { // Erasure is how a full store gets room.
		if err = s.destroy(ctx, name); err == nil {
			err = s.put(ctx, name.tombstone(), nil)
		}
	}
	if err != nil {
		return err
	}
	return s.destroy(ctx, name)
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// destroy takes the head last, since only it names an upload's folder.
func (s shelf) destroy(ctx context.Context, name copyName) error {
	h, err := s.readHead(ctx, name)
	if h.folder != "" && h.folder != name.id.String() {
		err = s.store.Destroy(ctx, partsOf(name.service, h.folder))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
		return err
	}
	return s.store.Destroy(ctx, name.folderName())
}

// storedPart is an entry of a folder.
type storedPart struct {
	position int
	hash     document.Hash
}

// parts returns the size of each in a folder.
func (s shelf) parts(ctx context.Context, service, folder string) (map[storedPart]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	objects, err := s.store.List(ctx, partsOf(service, folder))
	parts := make(map[storedPart]int64, len(objects))
	for _, object := range objects {
		number, digits, _ := strings.Cut(path.Base(object.Name), ".")
		position, errNumber := strconv.Atoi(number)
		if hash, errHash := hex.DecodeString(digits); errNumber == nil && errHash == nil &&
			len(hash) == len(document.Hash{}) {
			parts[storedPart{position, document.Hash(hash)}] = object.Size
		}
	}
	return parts, err
}

// missing returns the positions of the parts that the store lacks.
func (s shelf) missing(ctx context.Context, h *head) (positions []int, _ error) {
	stored, err := s.parts(ctx, h.service, h.folder)
	for position, hash := range h.Parts {
		if stored[storedPart{position, hash}] != int64(h.PartSize(position)) {
			positions = append(positions, position)
		}
	}
	return positions, err
}

// readParts passes on checked parts in order, and reads ahead. prepare runs beside the others' reads, and may change a
// part in place. A part is valid until take returns.
func (s shelf) readParts(
	ctx context.Context, h *head, first, end int, prepare func(position int, part []byte) []byte,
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
		for ; next < end && len(ahead) < partsAtOnce; next++ {
			done, position := make(chan read, 1), next
			ahead = append(ahead, done)
			go func() {
				r := read{buffer: borrow()}
				r.part, r.err = s.get(ctx, h.partName(position), r.buffer)
				if errors.Is(r.err, fs.ErrNotExist) || r.err == nil && !h.Has(position, r.part) {
					r.err = fmt.Errorf("part %d of the document: %w", position, errDamaged)
				} else if r.err == nil {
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
			if spare.Put(r.buffer); r.err != nil {
				return r.err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
