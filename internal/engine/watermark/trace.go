package watermark

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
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
//
// An operator who vouches for data begins another history, so the file is named for the last such word.
type trace struct {
	path   string
	file   *os.File
	height uint64
	// others are the files of other histories.
	others []string
}

// Trace compares the watermark with its trace at a path, and keeps up a trace that is there. The path may be "".
// vouchedMs is when an operator last vouched for the data, or zero.
func (f *File) Trace(path string, vouchedMs int64) (Continuity, error) {
	if path == "" {
		return Untraced, nil
	}
	heights, err := tracesAt(path)
	if err != nil {
		return Untraced, err
	}
	f.trace.path = traceName(path, vouchedMs)
	own, continuity := heights[vouchedMs], Untraced
	delete(heights, vouchedMs)
	for history, height := range heights {
		f.trace.others = append(f.trace.others, traceName(path, history))
		// This data is from before that word, and may be the true history.
		if history > vouchedMs && height > f.mark.Height {
			continuity = WentBack
		}
	}
	if own < f.mark.Height || own == 0 {
		// These keys have signed elsewhere since.
		return continuity, os.RemoveAll(f.trace.path)
	}
	if f.trace.height = own; own > f.mark.Height {
		return WentBack, f.BeginTrace()
	}
	return Unbroken, f.BeginTrace()
}

// Traced returns the last block of this history that the machine remembers signing, or zero.
func (f *File) Traced() uint64 { return f.trace.height }

func traceName(path string, vouchedMs int64) string {
	if vouchedMs == 0 {
		return path
	}
	return fmt.Sprint(path, "@", vouchedMs)
}

// tracesAt returns each trace's height by its history.
func tracesAt(path string) (map[int64]uint64, error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	heights := map[int64]uint64{}
	for _, entry := range entries {
		name, word, _ := strings.Cut(entry.Name(), "@")
		if name != filepath.Base(path) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		vouchedMs, _ := strconv.ParseInt(word, 10, 64) // A name with no word gives zero.
		heights[vouchedMs] = uint64(info.Size())
	}
	return heights, err
}

// BeginTrace starts one, unless there is one. It is for a node that has found out that its data is the latest.
func (f *File) BeginTrace() (err error) {
	if f.trace.file != nil || f.trace.path == "" {
		return nil
	}
	for _, other := range f.trace.others {
		err = errors.Join(err, os.RemoveAll(other))
	}
	if err == nil {
		f.trace.file, err = os.OpenFile(f.trace.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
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
