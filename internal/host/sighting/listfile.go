package sighting

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/storage/files"
)

// A list's file has the list as it was first written, and then any later versions. Adding one costs half as much as
// replacing the file.
const (
	// versionField has a checksum and a whole list. KeepRequest has no field of this number.
	versionField = 2047
	// mostVersionBytes bounds a file that has later versions.
	mostVersionBytes = 16 << 10
)

func encodeVersion(list []byte) []byte {
	checked := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(list)), list...)
	return protowire.AppendBytes(protowire.AppendTag(nil, versionField, protowire.BytesType), checked)
}

// readVersions returns the last whole version, or nil, and how many bytes may be added. None may follow a torn one.
func readVersions(path string) (_ *sightingv1.KeepRequest, room int) {
	stored, err := os.ReadFile(path)
	last, rest := []byte(nil), stored
	for len(rest) > 0 {
		field, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if field != versionField {
			if len(last)+len(rest) < len(stored) {
				break // The first list does not go on after a version.
			}
			last, rest = stored[:len(last)+size], rest[size:]
			continue
		}
		checked, _ := protowire.ConsumeBytes(rest[protowire.SizeTag(field):])
		if len(checked) < crc32.Size || binary.BigEndian.Uint32(checked) != crc32.ChecksumIEEE(checked[crc32.Size:]) {
			break
		}
		last, rest = checked[crc32.Size:], rest[size:]
	}
	list := new(sightingv1.KeepRequest)
	if err != nil || last == nil || proto.Unmarshal(last, list) != nil {
		return nil, 0
	}
	if len(rest) > 0 {
		return list, 0
	}
	return list, mostVersionBytes - len(stored)
}

// ReadList returns the handovers that a keeper has in a file, or nil if that is missing or damaged.
func ReadList(path string) *sightingv1.KeepRequest {
	list, _ := readVersions(path)
	return list
}

// addVersion returns once a list is durably the file's last. room is as readVersions gave it.
func addVersion(path string, list []byte, room int) error {
	if version := encodeVersion(list); len(version) <= room && addTo(path, version, true) == nil {
		return nil
	}
	return files.Replace(vfs.Default, path, list)
}

// addTo appends to a file that exists.
func addTo(path string, data []byte, sync bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil && sync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
