package netfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/ferry/internal/wire/member"
)

const recordExtension = ".record"

// recordsDir is where a machine keeps the records that it lays over a network file.
func recordsDir(path string) string { return strings.TrimSuffix(path, ".toml") + ".records" }

func recordFile(path, name string) string {
	return filepath.Join(recordsDir(path), name+recordExtension)
}

func readRecords(path string) (records []*member.Record, err error) {
	entries, err := os.ReadDir(recordsDir(path))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != recordExtension {
			continue
		}
		file := filepath.Join(recordsDir(path), entry.Name())
		raw, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		record, err := member.Decode(raw)
		if err != nil {
			return nil, fmt.Errorf("%s: %w; delete the file, and the record is fetched again", file, err)
		}
		records = append(records, record)
	}
	return records, nil
}

// Kept returns a member's record from beside the network file, or nil if none there can be read.
func Kept(path, name string) *member.Record {
	raw, _ := os.ReadFile(recordFile(path, name))
	record, _ := member.Decode(raw)
	return record
}

// Keep stores an approved record beside the network file, where Load finds it, unless a later one is there.
func Keep(path string, record *member.Record) error {
	if held := Kept(path, record.Name); held != nil && errors.Is(record.Follows(held), member.ErrOld) {
		return nil
	}
	return writePublic(recordFile(path, record.Name), record.Encode())
}

// Stamp differs whenever what Load would return may differ.
func Stamp(path string) (stamp string) {
	files := []string{path}
	entries, _ := os.ReadDir(recordsDir(path)) // Load reports what is wrong.
	for _, entry := range entries {
		files = append(files, filepath.Join(recordsDir(path), entry.Name()))
	}
	for _, file := range files {
		if info, err := os.Stat(file); err == nil {
			stamp += fmt.Sprintln(info.ModTime().UnixNano(), info.Size(), info.Mode())
		}
	}
	return stamp
}
