package store

import "tidewater.example/ferry/internal/storage/files"

// repairs are what Open has read and found sound, though perhaps only the kernel's cache holds it: the process
// before may have been killed before a sync, or have ended because one failed. Nothing may build on those bytes
// until they have been written again.
type repairs struct {
	dir   directory
	parts []repair
}

type repair struct {
	path   string
	data   []byte
	offset int64
}

func (r *repairs) add(path string, data []byte, offset int64) {
	if len(data) > 0 {
		r.parts = append(r.parts, repair{path, data, offset})
	}
}

func (r *repairs) apply() error {
	for _, part := range r.parts {
		if err := files.Resync(r.dir.fs, part.path, part.data, part.offset); err != nil {
			return err
		}
	}
	r.parts = nil
	return r.dir.sync()
}
