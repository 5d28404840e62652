package ferry_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/x/ferry"
)

func TestOneQueryReadsManyKeysWithinABound(t *testing.T) {
	f := newFixture(t)
	registry, absent, hash := []byte("R"), []byte("absent"), []byte("H")
	var response modulev1.ValueResponse
	f.ask("Value", &modulev1.ValueRequest{Key: hash, MoreKeys: [][]byte{absent, registry, hash}}, &response)
	want := [][]byte{nil, f.Get(registry), response.Value}
	if !slices.EqualFunc(response.MoreValues, want, bytes.Equal) || len(response.Value) == 0 {
		t.Errorf("the values are %q, want %q", response.MoreValues, want)
	}
	f.ask("Value", &modulev1.ValueRequest{Key: hash, MoreKeys: slices.Repeat([][]byte{registry}, 10_000)}, &response)
	if size := response.Size(); size < 4<<20 || size > 5<<20 {
		t.Errorf("the answer to 10,000 keys with large values has %d bytes", size)
	}
}

func TestARecordCanBeCutDownToWhatIsAttested(t *testing.T) {
	f := newFixture(t)
	var response modulev1.RecordResponse
	height := f.status().Height
	f.ask("Record", &modulev1.RecordRequest{Height: height, AttestedOnly: true}, &response)
	part, whole := new(chain.Block), f.record(height)
	must(t, proto.Unmarshal(response.Block.Record, part))
	if ferry.Attested(part) != ferry.Attested(whole) || proto.Size(part) >= proto.Size(whole) {
		t.Errorf("the record %v is cut down to %v", whole, part)
	}
}
