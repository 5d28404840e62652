package digest

import "unsafe"

//go:wasmimport ferry sha256
//go:noescape
func hostSHA256(data *byte, size uint32, to *[32]byte)

//go:wasmimport ferry crc32c
//go:noescape
func hostCRC32C(data *byte, size uint32) uint32

func sum256(data []byte) (sum [32]byte) {
	hostSHA256(unsafe.SliceData(data), uint32(len(data)), &sum)
	return sum
}

func checksum(data []byte) uint32 { return hostCRC32C(unsafe.SliceData(data), uint32(len(data))) }
