package app

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/digest"
)

// ID names a call for good: its origin, which is one load generator in one run, and its number there.
type ID uint64

const followOnBit ID = 1 << 63

// MaxOrigin is the greatest origin that an ID can hold.
const MaxOrigin = math.MaxInt32

// NewID returns the ID of an origin's call. The origin is at most MaxOrigin.
func NewID(origin, number uint32) ID { return ID(origin)<<32 | ID(number) }

// Origin is the load generator that made the call, or its parent.
func (id ID) Origin() uint32 { return uint32(id>>32) & MaxOrigin }

// Number counts an origin's calls from 0.
func (id ID) Number() uint32 { return uint32(id) }

// FollowOn is the ID of the call that this one makes when it executes.
func (id ID) FollowOn() ID { return id | followOnBit }

// IsFollowOn reports whether a handler, and not a client, made the call.
func (id ID) IsFollowOn() bool { return id&followOnBit != 0 }

// Parent is the client's call behind a follow-on call, and otherwise id itself.
func (id ID) Parent() ID { return id &^ followOnBit }

// Amount is what the call locks in escrow: 1 to 1024.
func (id ID) Amount() uint64 { return 1 + mix(uint64(id), 1)>>54 }

// Behaviour is a set of things that a call asks the app to do.
type Behaviour uint8

// A call with no behaviour executes at once and its callback succeeds.
const (
	// Refuse makes Execute fail, after it has written, logged and perhaps sent.
	Refuse Behaviour = 1 << iota
	// FollowOn makes Execute send one call back, on the reverse pair and the same lane.
	FollowOn
	// CallbackFails makes the callback and the rollback handler fail every time.
	CallbackFails
	// Panic is Refuse by way of a panic.
	Panic
	// Defer is for a long call, which Execute leaves pending. A timer then does the rest, or refuses it.
	Defer
	// Pay gives the call a pacs.008 in place of noise, which the contract PaymentsName reads. A key does not show it.
	Pay
)

// StallForever is the Spec.StallMs of a call that is never ready.
const StallForever = math.MaxUint32

// Spec is all that tells one call from another, apart from its ID.
type Spec struct {
	// PayloadBytes is raised to the size of the header, which is 11 bytes for a call with a result
	// under 128 bytes and no stall, and never over 23.
	PayloadBytes uint32
	ResultBytes  uint32
	// StallMs is the block time for which Execute answers "not ready".
	StallMs uint32
	// ExecuteUs is how long Execute keeps a core busy.
	ExecuteUs uint32
	Behaviour Behaviour
}

// slowBit, in a payload's first byte, says that the header ends with ExecuteUs.
const slowBit = 0x80

// FollowOnSpec describes each follow-on call.
var FollowOnSpec = Spec{PayloadBytes: 64, ResultBytes: 8}

// AppendPayload appends the call's payload: behaviour, ID, result size, stall, time to
// execute, and noise drawn from the ID.
func AppendPayload(dst []byte, id ID, spec Spec) []byte {
	start := len(dst)
	dst = append(dst, byte(spec.Behaviour))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(id))
	dst = binary.AppendUvarint(dst, uint64(spec.ResultBytes))
	dst = binary.AppendUvarint(dst, uint64(spec.StallMs))
	if spec.ExecuteUs > 0 {
		dst[start] |= slowBit
		dst = binary.AppendUvarint(dst, uint64(spec.ExecuteUs))
	}
	if spec.Behaviour&Pay != 0 {
		return appendPayment(dst, id)
	}
	return appendNoise(dst, uint64(id), int(spec.PayloadBytes)-(len(dst)-start))
}

// MaxBytes bounds the sizes in a Spec. It is far over any ledger's limit, so that load can pass that.
const MaxBytes = 16 << 20

// MaxExecuteUs bounds Spec.ExecuteUs at a minute.
const MaxExecuteUs = 60_000_000

var errPayload = errors.New("the payload is not one of the harness app's")

// ParsePayload reads a payload's header.
func ParsePayload(payload []byte) (ID, Spec, error) {
	if len(payload) < 11 {
		return 0, Spec{}, errPayload
	}
	result, size := binary.Uvarint(payload[9:])
	if size <= 0 || result > MaxBytes {
		return 0, Spec{}, errPayload
	}
	rest := payload[9+size:]
	stall, size := binary.Uvarint(rest)
	if size <= 0 || stall > StallForever {
		return 0, Spec{}, errPayload
	}
	var executeUs uint64
	if payload[0]&slowBit != 0 {
		if executeUs, size = binary.Uvarint(rest[size:]); size <= 0 || executeUs > MaxExecuteUs {
			return 0, Spec{}, errPayload
		}
	}
	return ID(binary.LittleEndian.Uint64(payload[1:])), Spec{
		PayloadBytes: uint32(len(payload)),
		ResultBytes:  uint32(result),
		StallMs:      uint32(stall),
		ExecuteUs:    uint32(executeUs),
		Behaviour:    Behaviour(payload[0] &^ slowBit),
	}, nil
}

// AppendResult appends what Execute returns for a call. It depends on every byte of the payload.
func AppendResult(dst []byte, id ID, payloadSum, resultBytes uint32) []byte {
	return appendNoise(dst, mix(uint64(id), uint64(payloadSum)), int(resultBytes))
}

// Sum is the checksum by which payloads and results are compared. It guards against faults, not forgers.
func Sum(data []byte) uint32 { return digest.CRC32C(data) }

// Tag stands for a pair in the app's logs and state, where its four names would triple their size.
type Tag uint64

// TagOf hashes a pair with FNV-1a.
func TagOf(pair contract.Pair) Tag {
	const prime = 1099511628211
	hash := uint64(14695981039346656037)
	for _, name := range [...]string{pair.From.Ledger, pair.From.Service, pair.To.Ledger, pair.To.Service} {
		for i := range len(name) {
			hash = (hash ^ uint64(name[i])) * prime
		}
		hash = (hash ^ '/') * prime
	}
	return Tag((hash ^ uint64(pair.Lane)) * prime)
}

func appendNoise(dst []byte, seed uint64, size int) []byte {
	if size <= 0 {
		return dst
	}
	end := len(dst) + size
	dst = slices.Grow(dst, size+7)
	for counter := uint64(0); len(dst) < end; counter += 0x9e3779b97f4a7c15 {
		dst = binary.LittleEndian.AppendUint64(dst, mix(seed+counter, seed^counter))
	}
	return dst[:end]
}

// mix folds a 128-bit product: one multiplication for eight bytes that no compressor can shrink.
func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0xa0761d6478bd642f, b^0xe7037ed1a0b428db)
	return high ^ low
}
