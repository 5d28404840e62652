// Package workout is a contract that puts much of the standard library's arithmetic to work on a seed.
package workout

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math"
	"math/big"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"tidewater.example/ferry/contract"
)

// Contract answers with a digest of all that it has computed.
var Contract = contract.Contract{Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
	seed, err := strconv.ParseUint(string(call.Payload), 10, 64)
	random, out := rand.New(rand.NewPCG(seed, 0)), new(bytes.Buffer)
	var all []float64
	for range 4 {
		x, y, n := random.NormFloat64()*30, math.Float64frombits(random.Uint64()), random.Int64()-1<<62
		all = append(all, y, math.Pow(x, 3.3), math.Gamma(x), math.Erfinv(x/99), math.Tan(y), math.Jn(3, x), math.Mod(x, 7),
			math.FMA(x, y, x), math.Cbrt(y), min(x, y), real(cmplx.Tanh(complex(x, x/7))), float64(float32(x)/float32(n)))
		huge := new(big.Int).Exp(big.NewInt(n), big.NewInt(9), nil)
		fmt.Fprintln(out, huge.Sqrt(huge.Abs(huge)), big.NewRat(n, 977).FloatString(30), n%97, int32(n)%-13, int8(n)/3,
			time.Unix(n>>28, n).UTC().AddDate(0, int(int8(n)), 0), time.Duration(n))
	}
	slices.Sort(all)
	fmt.Fprintf(out, "%v %.20e", all, all)
	if seed%8 == 0 {
		packer, _ := flate.NewWriter(out, flate.BestSpeed)
		_, _ = packer.Write(slices.Clone(out.Bytes()))
		_ = packer.Close()
		out.Write(ed25519.NewKeyFromSeed(out.Bytes()[:ed25519.SeedSize]))
	}
	digest := sha512.Sum512(out.Bytes())
	return digest[:16], err
}}
