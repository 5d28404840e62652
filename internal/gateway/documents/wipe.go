package documents

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"

	"tidewater.example/ferry/internal/wire/document"
)

// checkNotErased follows whatever writes a document. An erasure may have passed meanwhile, and is then done again.
func (s shelf) checkNotErased(ctx context.Context, name copyName) error {
	erased, err := s.has(ctx, name.tombstone())
	if !erased {
		return err
	}
	if err := s.wipe(ctx, name, new(search)); err != nil {
		return err
	}
	return errErased
}

// wipe leaves only a tombstone and records. The tombstone goes first, for whoever is writing the document to find.
func (s shelf) wipe(ctx context.Context, name copyName, claimed *search) error {
	destroy := func() error { return s.destroyCopy(ctx, name, claimed) }
	if there, _ := s.has(ctx, name.tombstone()); !there { // If it cannot be read, it is written again.
		if err := s.putOrMakeRoom(ctx, name.tombstone(), destroy); err != nil {
			return err
		}
	}
	return destroy()
}

// destroyCopy takes every folder that it can, even if one is held.
func (s shelf) destroyCopy(ctx context.Context, name copyName, claimed *search) error {
	own, err := s.records(ctx, name.service, name.id.String())
	if err != nil {
		return err
	}
	folders, err := s.foldersOf(ctx, name, own, claimed)
	errs := []error{err}
	for _, folder := range folders {
		if err == nil && !slices.Contains(own.folders, folder) {
			// That only spares the next erasure a search, so a full store may do without.
			_ = s.index(ctx, name, folder)
		}
		if folder != name.id.String() {
			errs = append(errs, s.destroyUnlessTaken(ctx, name, folder))
		}
	}
	another, err := s.isAnothersFolder(ctx, name, own)
	if err == nil && !another {
		err = s.destroy(ctx, name.folderName())
	}
	return errors.Join(append(errs, err)...)
}

// foldersOf returns all that have had a document's parts. Release 0.7.0 kept no index, so the head and the folders' own
// records are asked too.
func (s shelf) foldersOf(ctx context.Context, name copyName, own records, claimed *search) ([]string, error) {
	var err error
	folders := slices.Clone(own.folders)
	if slices.Contains(own.claims, name.id) {
		folders = append(folders, name.id.String())
	}
	if h, unread := s.readHead(ctx, name); unread == nil {
		folders = append(folders, h.folder)
		if home := homeOf(&h.Label); home != h.folder { // A peer may have sent back an upload whose head was lost.
			var r records
			if r, err = s.records(ctx, name.service, home); slices.Contains(r.claims, name.id) {
				folders = append(folders, home)
			}
		}
	} else if len(folders) == 0 {
		folders, err = claimed.by(ctx, s, name)
		folders = append(folders, name.id.String())
	}
	slices.Sort(folders)
	return slices.Compact(folders), err
}

// destroyUnlessTaken spares a folder that other content has won in a race.
func (s shelf) destroyUnlessTaken(ctx context.Context, name copyName, folder string) error {
	r, err := s.records(ctx, name.service, folder)
	if err != nil {
		return err
	}
	for _, id := range r.claims {
		if id != name.id {
			if won, err := s.has(ctx, copyName{name.service, id}.folderName()+headName); won || err != nil {
				return err
			}
		}
	}
	return s.destroy(ctx, partsOf(name.service, folder))
}

// isAnothersFolder reports whether what was named as an ID is the folder of some other document. Nothing is ever done
// to a folder under that name.
func (s shelf) isAnothersFolder(ctx context.Context, name copyName, own records) (bool, error) {
	other := func(id document.ID) bool { return id != name.id }
	if len(own.claims) > 0 {
		return slices.ContainsFunc(own.claims, other), nil
	}
	m, err := s.marks(ctx, name.service, name.id.String())
	return m.open || slices.ContainsFunc(m.ids, other), err
}

// knows reports whether the store has anything of a document, or has had.
func (s shelf) knows(ctx context.Context, name copyName) (bool, error) {
	own, errRecords := s.records(ctx, name.service, name.id.String())
	another, errMarks := s.isAnothersFolder(ctx, name, own)
	stored, errParts := s.list(ctx, name.folderName())
	erased, errTombstone := s.has(ctx, name.tombstone())
	return !another && (len(stored) > 0 || len(own.folders) > 0 || erased),
		errors.Join(errRecords, errMarks, errParts, errTombstone)
}

// search reads all of a service's records at most once, for the erasures that find neither a head nor an index.
type search struct {
	mu      sync.Mutex
	claimed map[string]map[document.ID][]string
}

// by returns the folders that a document has claimed.
func (c *search) by(ctx context.Context, s shelf, name copyName) ([]string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claimed[name.service] == nil {
		objects, err := s.listAll(ctx, recordsFolder+name.service+"/")
		if err != nil {
			return nil, err
		}
		folders := map[document.ID][]string{}
		for _, object := range objects {
			if id, err := document.ParseID(path.Base(object.Name)); err == nil {
				folders[id] = append(folders[id], path.Base(path.Dir(object.Name)))
			}
		}
		if c.claimed == nil {
			c.claimed = map[string]map[document.ID][]string{}
		}
		c.claimed[name.service] = folders
	}
	return slices.Clone(c.claimed[name.service][name.id]), nil
}
