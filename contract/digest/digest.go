// Package digest hashes bytes at the processor's own speed, in a native contract or a module.
//
// The standard library gives the same results. But WebAssembly has no instructions for them, so inside a module it
// takes ten times the fuel or more. These functions there call the node.
package digest

// SHA256 is sha256.Sum256.
func SHA256(data []byte) [32]byte { return sum256(data) }

// CRC32C is crc32.Checksum with Castagnoli's polynomial. It guards against faults, and not against forgers.
func CRC32C(data []byte) uint32 { return checksum(data) }
