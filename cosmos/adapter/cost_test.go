package adapter_test

import (
	"encoding/binary"
	"testing"
	"time"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// BenchmarkReads sets proven reads beside those on the node's word. No two keys share a page and all are absent, which
// takes the largest proofs.
func BenchmarkReads(b *testing.B) {
	config := quickChain(b, 1)[0]
	run(b, config)
	opened, node := open(b, patient(config)), linkTo(b, config)
	state, err := opened.State(b.Context(), reach(b, opened, 100))
	must(b, err)
	var drawn uint64
	draw := func(count int) (keys [][]byte) {
		for range count {
			drawn += 64
			keys = append(keys, binary.BigEndian.AppendUint64([]byte("c"), drawn))
		}
		return keys
	}
	for name, count := range map[string]int{"1": 1, "4096": 4096} {
		b.Run("proven/"+name, func(b *testing.B) {
			for b.Loop() {
				for keys := draw(count); len(keys) > 0; {
					values, err := state.(chain.BulkState).GetMany(b.Context(), keys)
					must(b, err)
					keys = keys[len(values):]
				}
			}
		})
		b.Run("unproven/"+name, func(b *testing.B) {
			for b.Loop() {
				_, err := node.Module.Value(b.Context(), &modulev1.ValueRequest{MoreKeys: draw(count)})
				must(b, err)
			}
		})
	}
}

// BenchmarkFollowing is the adapter's wait for one empty block of one validator: its header, its record and its state.
func BenchmarkFollowing(b *testing.B) {
	config := quickChain(b, 1)[0]
	run(b, config)
	opened := open(b, patient(config))
	reach(b, opened, 1)
	for b.Loop() {
		b.StopTimer()
		time.Sleep(2 * config.Interval)
		b.StartTimer()
		height := reach(b, opened, 1)
		_, err := opened.Block(b.Context(), height)
		must(b, err)
		_, err = opened.State(b.Context(), height)
		must(b, err)
	}
}
