package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// seenDirectories has the times at which the store's directories were last changed, as CheckPresent found them.
type seenDirectories struct {
	changed [3]int64
	// settled says that the files were there at two checks with those times. A clock's tick may hide a change from one.
	settled bool
}

// CheckPresent fails if a restart would not find the committed blocks and their state. Reads and writes of a file
// that has been deleted, or replaced by a copy, go on succeeding. It belongs to the goroutine that commits.
func (s *Store) CheckPresent() error {
	if err := s.checkPresent(); err != nil {
		return fmt.Errorf("%w: %w", ErrRemoved, err)
	}
	return nil
}

func (s *Store) checkPresent() error {
	dir := s.log.dir
	named, err := dir.fs.Stat(dir.join(s.log.name))
	if err != nil {
		return err
	}
	if named.Size() < s.log.size {
		return fmt.Errorf("%s is another file now", s.log.name)
	}
	var changed [3]int64
	for i, path := range [...]string{dir.path, s.tables.path, s.tables.keys.dir.path} {
		info, err := dir.fs.Stat(path)
		if err != nil {
			return err
		}
		changed[i] = info.ModTime().UnixNano()
	}
	same := changed == s.seen.changed
	if same && s.seen.settled {
		return nil
	}
	if err := s.findNeeded(); err != nil {
		return err
	}
	s.seen = seenDirectories{changed, same}
	return nil
}

// findNeeded looks for every file that a restart needs. The store deletes one only once it is no longer needed.
func (s *Store) findNeeded() error {
	paths, err := s.needed()
	if err != nil {
		return err
	}
	for _, path := range paths {
		_, missing := s.log.dir.fs.Stat(path)
		if !errors.Is(missing, fs.ErrNotExist) {
			continue
		}
		if still, err := s.needed(); err != nil || slices.Contains(still, path) {
			return errors.Join(missing, err)
		}
	}
	return nil
}

func (s *Store) needed() ([]string, error) {
	dir := s.log.dir
	paths := append(s.journal.paths(), dir.join(formatName))
	s.log.naming.Lock()
	for _, first := range s.log.firsts {
		paths = append(paths, dir.join(logName(first)))
	}
	s.log.naming.Unlock()
	for _, r := range s.history.all() {
		paths = append(paths, dir.join(r.name), dir.join(runFileName(offsetsName, r.first)))
	}
	if s.history.last().first > 1 {
		paths = append(paths, dir.join(runsName))
	}
	keys := s.tables.keys.pin()
	defer keys.release()
	for _, file := range keys {
		paths = append(paths, s.tables.keys.dir.join(file.name(keyFileName)))
	}
	// This needs a descriptor, and the lack of one proves no removal.
	if found, err := pebble.Peek(s.tables.path, dir.fs); err == nil {
		paths = append(paths, cmp.Or(found.ManifestFilename, dir.fs.PathJoin(s.tables.path, "marker.manifest")))
	}
	levels, err := s.tables.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, dir.fs.PathJoin(s.tables.path, table.BackingSSTNum.String()+".sst"))
	}
	return paths, err
}
