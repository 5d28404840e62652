package watermark

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
	// Vouched says that an operator has just vouched for the data on this machine.
	Vouched
	// Founded says that the keys have just been made on this machine, and have marked nothing there.
	Founded
)

// Start is how a node found its watermark.
type Start struct {
	Continuity Continuity
	// Marked is the watermark's height. Traced is the last block of this history that the machine remembers, or zero.
	Marked, Traced uint64
}

// trace is the highest mark's height, kept as the size of an empty file in memory. It outlasts the process, and no
// backup or snapshot of a disk brings it back.
//
// An operator who vouches for data begins another history, so the file is named for the last such word.
type trace struct {
	path, ticket string
	file         *os.File
	height       uint64
	// earlier and later are the files of other histories. An earlier one is kept empty, to say where it began.
	earlier, later []string
}

// Trace compares the watermark with its trace at a path, and keeps up a trace that is there. The path may be "".
// The word is the last that was given for the data. If this is the start that it was given for, a trace begins.
func (f *File) Trace(path string, word Word) (start Start, err error) {
	if start, f.trace, err = f.compare(path, word); err != nil || path == "" {
		return start, err
	}
	vouched := word.redeem(path, start.Marked)
	switch own := f.trace.height; {
	case own == 0 && vouched && start.Continuity == Untraced:
		if start.Continuity = Vouched; word == (Word{}) {
			start.Continuity = Founded
		}
	case own == 0:
		return start, nil
	case own < start.Marked:
		// These keys have signed elsewhere since.
		f.trace.height = 0
		return start, os.WriteFile(f.trace.path, nil, 0o600)
	}
	return start, f.BeginTrace()
}

// Traced is the Start.Traced that Trace would give. It changes nothing.
func (f *File) Traced(path string, word Word) (uint64, error) {
	start, _, err := f.compare(path, word)
	return start.Traced, err
}

func (f *File) compare(path string, word Word) (Start, trace, error) {
	start := Start{Marked: f.mark.Height}
	if path == "" {
		return start, trace{}, nil
	}
	heights, err := tracesAt(path)
	if err != nil {
		return start, trace{}, err
	}
	own := trace{path: traceName(path, word), ticket: word.ticket(path), height: heights[word]}
	delete(heights, word)
	var next Word
	var latest uint64
	for other, height := range heights {
		if other.TimeMs <= word.TimeMs {
			own.earlier = append(own.earlier, traceName(path, other))
			continue
		}
		own.later, latest = append(own.later, traceName(path, other)), max(latest, height)
		if next == (Word{}) || other.TimeMs < next.TimeMs {
			next = other
		}
	}
	if latest > start.Marked {
		start.Continuity = WentBack
		// Data that goes past what was vouched for next may be the true history.
		if start.Marked <= next.Marked {
			start.Traced = latest
		}
	}
	if own.height > 0 && own.height >= start.Marked {
		start.Traced, start.Continuity = own.height, Unbroken
		if own.height > start.Marked {
			start.Continuity = WentBack
		}
	}
	return start, own, nil
}

// wordFormat ends the name of a trace that follows a word.
const wordFormat = "@%d-%d"

func traceName(path string, word Word) string {
	if word == (Word{}) {
		return path
	}
	return path + fmt.Sprintf(wordFormat, word.TimeMs, word.Marked)
}

// tracesAt returns each trace's height by its history.
func tracesAt(path string) (map[Word]uint64, error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	heights := map[Word]uint64{}
	for _, entry := range entries {
		suffix, own := strings.CutPrefix(entry.Name(), filepath.Base(path))
		if !own {
			continue
		}
		var word Word
		_, _ = fmt.Sscanf(suffix, wordFormat, &word.TimeMs, &word.Marked)
		if entry.Name() != filepath.Base(traceName(path, word)) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		heights[word] = uint64(info.Size())
	}
	return heights, err
}

// Lower has the traces at a path remember no block after a height. No node may be using them.
func Lower(path string, height uint64) error {
	heights, err := tracesAt(path)
	for word, traced := range heights {
		if traced > height {
			err = errors.Join(err, os.Truncate(traceName(path, word), int64(height)))
		}
	}
	return err
}

// BeginTrace starts one, unless there is one. It is for a node that has found out that its data is the latest.
func (f *File) BeginTrace() (err error) {
	if f.trace.file != nil || f.trace.path == "" {
		return nil
	}
	for _, other := range f.trace.earlier {
		err = errors.Join(err, os.WriteFile(other, nil, 0o600))
	}
	for _, other := range f.trace.later {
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
	if t.height == 0 {
		if err := os.RemoveAll(t.ticket); err != nil {
			return err
		}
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
