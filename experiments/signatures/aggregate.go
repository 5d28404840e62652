//go:build ignore

// This program times the check of one BLS signature that aggregates those of a header's signers.
package main

import (
	"crypto/rand"
	"fmt"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

func main() {
	message, domain := make([]byte, 90), []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	for _, signers := range []int{3, 67} {
		var keys []*blst.P2Affine
		var sum blst.P1Aggregate
		for range signers {
			secret := blst.KeyGen([]byte(rand.Text() + rand.Text()))
			keys = append(keys, new(blst.P2Affine).From(secret))
			sum.Add(new(blst.P1Affine).Sign(secret, message, domain), false)
		}
		encoded := sum.ToAffine().Compress()
		result := testing.Benchmark(func(b *testing.B) {
			for b.Loop() {
				if !new(blst.P1Affine).Uncompress(encoded).FastAggregateVerify(true, keys, message, domain) {
					panic("a valid signature failed")
				}
			}
		})
		fmt.Printf("%d signers: %d µs, %d bytes\n", signers, result.NsPerOp()/1000, len(encoded))
	}
}
