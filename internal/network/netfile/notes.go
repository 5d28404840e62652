package netfile

import (
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/ferry/internal/wire/member"
)

// notesOf stands for a network file whose records are a machine's relays' notes. Load does not read those.
func notesOf(path string) string { return filepath.Join(RecordsDir(path), "relays") }

// Note is Keep for a relay, whose records nobody may take as approved.
func Note(path string, records ...*member.Record) error { return Keep(notesOf(path), records...) }

// Noted returns the notes that can be read.
func Noted(path string) (untrusted []*member.Record) {
	entries, _ := os.ReadDir(RecordsDir(notesOf(path))) // A relay goes on without any.
	for _, entry := range entries {
		if record := Kept(notesOf(path), strings.TrimSuffix(entry.Name(), recordExtension)); record != nil {
			untrusted = append(untrusted, record)
		}
	}
	return untrusted
}
