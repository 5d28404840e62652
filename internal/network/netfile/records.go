package netfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/member"
)

const recordExtension = ".record"

// RecordsDir is where a machine keeps the records that it lays over a network file.
func RecordsDir(path string) string { return strings.TrimSuffix(path, ".toml") + ".records" }

func recordFile(path, name string) string {
	return filepath.Join(RecordsDir(path), name+recordExtension)
}

func readRecords(path string) (records []*member.Record, err error) {
	entries, err := os.ReadDir(RecordsDir(path))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != recordExtension {
			continue
		}
		record, err := readRecord(filepath.Join(RecordsDir(path), entry.Name()))
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func readRecord(file string) (*member.Record, error) {
	raw, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	record, err := member.Decode(raw)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; delete the file, and the record is fetched again", file, err)
	}
	return record, nil
}

// Kept returns a member's record from beside the network file, or nil if none there can be read.
func Kept(path, name string) *member.Record {
	raw, _ := os.ReadFile(recordFile(path, name))
	record, _ := member.Decode(raw)
	return record
}

// keptAtOnce lets many records share a wait for the disk.
const keptAtOnce = 128

// Keep stores approved records of different members beside the network file, where Load finds them. A later record
// that is there stays.
func Keep(path string, records ...*member.Record) error {
	if len(records) == 0 {
		return nil
	}
	if err := identity.MakeDirs(RecordsDir(path), 0o755); err != nil {
		return err
	}
	var writing errgroup.Group
	writing.SetLimit(keptAtOnce)
	for _, record := range records {
		if held := Kept(path, record.Name); held == nil || !errors.Is(record.Follows(held), member.ErrOld) {
			writing.Go(func() error { return replace(recordFile(path, record.Name), record.Encode()) })
		}
	}
	return errors.Join(writing.Wait(), identity.SyncDir(RecordsDir(path)))
}
