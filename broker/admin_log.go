package broker

import (
	"encoding/binary"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
)

// The log of the admins' acts is part of the state, and is kept for good (G2). Its keys follow tagAdminLog.
var (
	logLengthKey = []byte{tagAdminLog, 'n'}
	proposalsKey = []byte{tagAdminLog, 'w'}
)

func logEntryKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tagAdminLog, 'e'}, number)
}

// maxLogBytes ends a page of the log.
const maxLogBytes = 1 << 20

func (s *state) logLength() uint64 {
	length, _ := binary.Uvarint(s.reader.Get(logLengthKey))
	return length
}

func (s *state) logEntry(number uint64) registry.LogEntry {
	entry, err := registry.DecodeLogEntry(s.reader.Get(logEntryKey(number)))
	mustDecode("log entry", err)
	return entry
}

// writeLog dates an entry, and numbers it if it is new.
func (b *Block) writeLog(entry *registry.LogEntry) {
	if entry.Number == 0 {
		entry.Number = b.logLength() + 1
		b.store.Set(logLengthKey, codec.AppendUints(nil, entry.Number))
	}
	entry.Height, entry.TimeMs = b.env.Height, b.nowMs
	b.store.Set(logEntryKey(entry.Number), entry.Encode())
}

func (b *Block) signatures(signers ...registry.NamedKey) (signatures []registry.Signature) {
	for _, signer := range signers {
		signatures = append(signatures, registry.Signature{Name: signer.Name, Key: signer.Key, Height: b.env.Height})
	}
	return signatures
}

// voidFormer marks the signatures of keys that are no admin's any more.
func (s *state) voidFormer(entry *registry.LogEntry) {
	for i, signature := range entry.Signatures {
		if !s.settings.IsAdmin(signature.Key) {
			entry.Signatures[i].Void, entry.Signatures[i].Consent = true, nil
		}
	}
}

// AdminLog returns up to limit encoded entries from a number on, and the number of the log's last.
func (v *View) AdminLog(from uint64, limit int) (entries [][]byte, last uint64) {
	last = v.logLength()
	for number, size := max(from, 1), 0; number <= last && len(entries) < limit && size < maxLogBytes; number++ {
		entry := v.logEntry(number)
		if entry.Standing == registry.Waiting {
			v.voidFormer(&entry)
		}
		encoded := entry.Encode()
		entries, size = append(entries, encoded), size+len(encoded)
	}
	return entries, last
}
