package ferry

import (
	"encoding/binary"
	"fmt"

	storetypes "github.com/cosmos/cosmos-sdk/store/v2/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// The store's keys. They are part of the stored format.
const (
	pagePrefix     = "b/" // a page of the broker's keys
	largePrefix    = "l/" // one of the broker's keys: its value, if that is large
	blockPrefix    = "r/" // height: a modulev1.Block
	piecePrefix    = "s/" // height, offset: more of that block's record
	hashPrefix     = "t/" // index: a node of the log's tree
	handoverPrefix = "v/" // height: a modulev1.Handover
	replacedPrefix = "k/" // adapter: when it last called the encryption key lost
	paramsKey      = "params"
	formatKey      = "format"
	seedKey        = "seed"
)

func numbered(prefix string, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), number)
}

// state is the module's store. It takes no gas: a submitter pays for steps and bytes, whenever they are stored.
type state struct{ storetypes.KVStore }

func (k *Keeper) state(ctx sdk.Context) state {
	return state{ctx.MultiStore().GetKVStore(k.config.Store)}
}

// load reports whether the key has a value. A value that does not decode stops the chain, as any damaged store does.
func (s state) load(key []byte, into proto.Message) bool {
	value := s.Get(key)
	if value == nil {
		return false
	}
	if err := proto.Unmarshal(value, into); err != nil {
		panic(fmt.Errorf("ferry: the record at %q: %w", key, err))
	}
	return true
}

func (s state) save(key []byte, message proto.Message) {
	value, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Errorf("ferry: the record at %q: %w", key, err))
	}
	s.Set(key, value)
}

// params returns ErrNotJoined until the chain is a ledger.
func (s state) params() (*modulev1.Params, error) {
	params := new(modulev1.Params)
	if !s.load([]byte(paramsKey), params) {
		return nil, ErrNotJoined
	}
	return params, nil
}

// head is zero until the chain is a ledger.
func (s state) head() attestation.Head {
	value := s.Get([]byte(attestation.HeadKey))
	if value == nil {
		return attestation.Head{}
	}
	head, err := attestation.DecodeHead(value)
	if err != nil {
		panic(fmt.Errorf("ferry: the head of the log: %w", err))
	}
	return head
}

// handover returns nil unless the block at that height rotated.
func (s state) handover(height uint64) *modulev1.Handover {
	handover := new(modulev1.Handover)
	if !s.load(numbered(handoverPrefix, height), handover) {
		return nil
	}
	return handover
}
