package worker

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/ferry/harness/app"
)

// Offer is a call that the worker was asked to vote on.
type Offer struct {
	Tag               app.Tag
	Index, PayloadSum uint32
}

// offersPath is a file of Offers. It is evidence, so it lies outside the directory that a fault may wipe or put back.
func offersPath(dir string) string { return filepath.Clean(dir) + ".offers" }

// ReadOffers returns what the worker in dir was offered. The worker may be running.
func ReadOffers(dir string) ([]Offer, error) {
	data, err := os.ReadFile(offersPath(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	offers := make([]Offer, len(data)/binary.Size(Offer{}))
	_, err = binary.Decode(data, binary.LittleEndian, offers)
	return offers, err
}

// openOffers drops a row that a crash cut short, and counts the others.
func openOffers(dir string) (_ *os.File, rows uint32, _ error) {
	file, err := os.OpenFile(offersPath(dir), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	rowBytes := int64(binary.Size(Offer{}))
	return file, uint32(info.Size() / rowBytes), file.Truncate(info.Size() - info.Size()%rowBytes)
}
