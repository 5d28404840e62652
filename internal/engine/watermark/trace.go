package watermark

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// Continuity is what a machine remembers of a watermark, apart from its disks.
type Continuity int

const (
	// Untraced is that of a machine that has booted since the last mark, or never made one.
	Untraced Continuity = iota
	// Unbroken says that the mark is the last that was made on this machine.
	Unbroken
	// WentBack says that the mark is older than that.
	WentBack
)

// trace is the highest mark's height, kept as the size of an empty file in memory. It outlasts the process, and no
// backup or snapshot of a disk brings it back.
type trace struct {
	path   string
	file   *os.File
	height uint64
}

// Trace compares the watermark with its trace at a path, and keeps up a trace that is there. The path may be "".
func (f *File) Trace(path string) (Continuity, error) {
	f.trace.path = path
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Untraced, nil
	} else if err != nil {
		return Untraced, err
	}
	f.trace.height = uint64(info.Size())
	if f.trace.height < f.mark.Height || f.trace.height == 0 {
		// These keys have signed elsewhere since.
		f.trace.height = 0
		return Untraced, os.RemoveAll(path)
	}
	if f.trace.height > f.mark.Height {
		return WentBack, f.BeginTrace()
	}
	return Unbroken, f.BeginTrace()
}

// BeginTrace starts one, unless there is one. It is for a node that has found out that its data is the latest.
func (f *File) BeginTrace() (err error) {
	if f.trace.file != nil || f.trace.path == "" {
		return nil
	}
	if f.trace.file, err = os.OpenFile(f.trace.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return fmt.Errorf("trace the watermark: %w", err)
	}
	return f.trace.raise(f.mark.Height)
}

func (t *trace) raise(height uint64) error {
	if t.file == nil || height <= t.height {
		return nil
	}
	t.height = height
	return t.file.Truncate(int64(height))
}

func (t *trace) close() error {
	if t.file == nil {
		return nil
	}
	return t.file.Close()
}
