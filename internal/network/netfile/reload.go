package netfile

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"tidewater.example/ferry/internal/wire/member"
)

// fileStamp is zero for a file that is not there.
type fileStamp struct {
	modifiedNs, size int64
	mode             fs.FileMode
}

func stampOf(file string) fileStamp {
	info, err := os.Stat(file)
	if err != nil {
		return fileStamp{} // Load reports what is wrong.
	}
	return fileStamp{info.ModTime().UnixNano(), info.Size(), info.Mode()}
}

// Stamps differ whenever what Load would return may differ.
type Stamps struct {
	file, inner fileStamp
	records     map[string]fileStamp
}

// Stamp looks at a network file, and at each record beside it.
func Stamp(path string) Stamps {
	stamps := Stamps{stampOf(path), stampOf(InnerFile(path)), map[string]fileStamp{}}
	entries, _ := os.ReadDir(RecordsDir(path)) // Load reports what is wrong.
	for _, entry := range entries {
		if name, isRecord := strings.CutSuffix(entry.Name(), recordExtension); isRecord {
			stamps.records[name] = stampOf(recordFile(path, name))
		}
	}
	return stamps
}

// Equal reports whether no file has changed between the two.
func (s Stamps) Equal(other Stamps) bool {
	return s.file == other.file && s.inner == other.inner && maps.Equal(s.records, other.records)
}

// Glance is a stamp that costs the same for any number of records. It misses a record that is edited in place, which
// Keep never does, and a second change within one tick of the file system's clock.
type Glance [3]fileStamp

// GlanceAt looks at a network file, at its inner addresses, and at the directory of its records.
func GlanceAt(path string) Glance {
	return Glance{stampOf(path), stampOf(InnerFile(path)), stampOf(RecordsDir(path))}
}

// Reload is Load for a network that was loaded after one stamp, and now has another. Where only records were added or
// replaced, it reads just those, and its lists may be in another order than Load's.
func (n *Network) Reload(path string, was, now Stamps) (*Network, error) {
	for name := range was.records {
		if _, stays := now.records[name]; !stays {
			return Load(path)
		}
	}
	if now.file != was.file || now.inner != was.inner {
		return Load(path)
	}
	var names []string
	var records []*member.Record
	for _, name := range slices.Sorted(maps.Keys(now.records)) {
		if before, had := was.records[name]; had && before == now.records[name] {
			continue
		}
		record, err := readRecord(recordFile(path, name))
		if err != nil {
			return nil, err
		}
		names, records = append(names, name), append(records, record)
	}
	return n.Undo(n.Written(), names...).With(records...), nil
}
