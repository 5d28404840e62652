package comet

import (
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/codec"
)

// Under rules 4 each limit is one number, with its runs in the lowest bits, then its pool, and then its cost. The
// orders follow the last.
const runBits, poolBits = 32, 2

func (r riders) pack() (out []byte) {
	limits := r.limits
	for len(r.orders) == 0 && len(limits) > 0 && limits[len(limits)-1] == (broker.Limit{}) {
		limits = limits[:len(limits)-1]
	}
	for _, limit := range limits {
		out = codec.AppendUints(out, (uint64(limit.Cost)<<poolBits|uint64(limit.Pool))<<runBits|uint64(limit.Runs))
	}
	return append(out, r.orders...)
}

func (r *riders) unpack(in *codec.Reader) {
	for i := 0; i < len(r.limits) && in.Len() > 0 && in.Err() == nil; i++ {
		packed := in.Uint()
		r.limits[i] = broker.Limit{
			Runs: uint32(packed), Pool: broker.Pool(packed >> runBits % (1 << poolBits)),
			Cost: uint32(packed >> (runBits + poolBits)),
		}
	}
	r.orders = in.Rest()
}
