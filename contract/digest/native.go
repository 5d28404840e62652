//go:build !wasip1

package digest

import (
	"crypto/sha256"
	"hash/crc32"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sum256(data []byte) [32]byte { return sha256.Sum256(data) }

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }
