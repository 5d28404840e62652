package broker

import (
	"encoding/binary"
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// A key's first byte says what its record is. These are part of the stored format.
const (
	tagApp         = 'a' // service, key: a contract's own state
	tagBody        = 'b' // peer, segment: its messages, until acked
	tagCall        = 'c' // pair, index: the source's records of a run of open calls
	tagDebt        = 'd' // peer: the time that its last segments still cost at the intake rate
	tagEvidence    = 'e' // peer, height: the delivery that froze the peer; peer: its clock's lead then
	tagPardon      = 'f' // peer: what its last thaw forgave
	tagWaitingPair = 'g' // peer, position: a pair with waitlisted calls
	tagHeld        = 'h' // peer, position: a pair whose head cannot move
	tagInbox       = 'i' // pair, index: a call or receipt that waits its turn
	tagWaitlisted  = 'j' // pair, index: a call that waits for a place in its windows
	tagPlainKey    = 'k' // service, key: the place of its call, or that it is barred; written by rules version 1
	tagLink        = 'l' // peer, segment: one link in keptLinks, for good
	tagRemark      = 'm' // pair, index: a cancel, vote or waiver that waits for its call's turn
	tagSession     = 'n' // session: its last sequence and when that ran
	tagOutbox      = 'o' // pair, position: a message that waits to be sealed
	tagPair        = 'p' // pair: its counters
	tagReady       = 'q' // peer, position: a pair with work
	tagRoute       = 'r' // peer: both routes' counters
	tagSegment     = 's' // peer, segment: its place in the chain and its tally, until acked
	tagRoot        = 't' // peer: its trust root in use
	tagUsage       = 'u' // peer, end, service: its share of the route's window
	tagWorker      = 'v' // service: whose votes count, if it is a worker's
	tagUnsealed    = 'w' // peer, position: a pair with an outbox
	tagPeerKey     = 'x' // peer: the last encryption key that it announced

	// date, hash of service and key: its call, or that it is barred, until it is forgotten
	tagDatedKey   = 'D'
	tagOwnKey     = kv.PermanentTag // hash of service and key: the same, for good
	tagRecentLink = 'L'             // peer, slot: one of the last segments received, with its link
	tagEntry      = 'M'             // list: its index; list, position: a peer, relay or member of the registry
	tagPairNumber = 'N'             // number: the source's pair that has it
	tagParked     = 'P'             // peer, position: a pair whose outbox waits for room at its callee
	tagAnswered   = 'Q'             // peer, position: a pair with outcomes to apply
	tagSettled    = 'S'             // pair's number, page: the blocks in which its calls settled
	// The engines keep their catalog of the history under 'T'.
	tagAnswering    = 'W' // peer, position: a pair with receipts in its outbox
	tagAppointment  = 'B' // service, second, position: a timer, or a pending call to abandon
	tagSecondList   = 'G' // service, second: the bounds of its appointments
	tagDeferred     = 'J' // pair, index: the destination's record of a pending call
	tagLongTally    = 'O' // peer, [callee, [caller, lane]]: its counts of long calls
	tagPending      = 'U' // pair, index: the source's record of a call that was deferred, until it settles
	tagRoster       = 'V' // service: the bounds of its pending calls' numbers; service, number: one of them
	tagLateSettled  = 'y' // pair, page: the blocks in which calls that were deferred settled
	tagSecondsHeap  = 'z' // service, position: a second in which it has appointments
	tagDeal         = '4' // deal: the source's record, until its outcome; deal, zero: see noteUndone
	tagLeg          = '5' // deal: a destination's record, until its leg has ended
	tagLegPayload   = '6' // deal: that leg's payload
	tagAdminLog     = '@' // see admin_log.go
	tagAgreed       = '7' // pair, index: a settlement gave the call its outcome, until that is applied
	tagFailedTimer  = '8' // service: how many of its timers have failed; service, number: the slot of one
	tagLongPlace    = '9' // pair, index: the bytes of a long call that its destination may still have open
	tagGap          = '3' // service, second, position: the other end of a gap among its appointments
	tagRecordRation = '1' // member: when its ration of records will be whole again
	tagDocuments    = '+' // see documents.go
	tagModulePart   = '&' // contract, module, index: a part of its code
	tagWithdrawal   = '#' // service: how many of its keys are listed as withdrawn; service, number: one of them
	tagEndedKeys    = 'X' // position: dated keys that wait to be forgotten
	tagSessions     = 'Y' // position: a session that waits to be forgotten
)

var (
	memoryKey       = []byte("F")
	registryKey     = []byte("R")
	registryHashKey = []byte("H")
	agendaKey       = []byte("A")
	clockKey        = []byte("C")
	doubtKey        = []byte("?")
	marksSinceKey   = []byte("!")
	stallKey        = []byte("2")
	movedKey        = []byte("I")
	scheduleKey     = []byte("Z")
	ownKeyKey       = []byte("E")
	outputKey       = []byte("%")
)

func peerKey(out []byte, tag byte, peer string) []byte {
	return codec.AppendBytes(append(out, tag), peer)
}

// appendPairID names one end of a pair in keys and queues.
func appendPairID(out []byte, source bool, peer string, name route.Pair) []byte {
	return name.Append(codec.AppendBytes(codec.AppendBool(out, source), peer))
}

// keys builds keys in one buffer. Each is valid until the next is built.
type keys struct{ buffer []byte }

func (k *keys) plain(tag byte, owner []byte) []byte {
	k.buffer = append(append(k.buffer[:0], tag), owner...)
	return k.buffer
}

// numbered keeps one owner's records in order on disk.
func (k *keys) numbered(tag byte, owner []byte, number uint64) []byte {
	k.buffer = binary.BigEndian.AppendUint64(k.plain(tag, owner), number)
	return k.buffer
}

func (k *keys) whole(key []byte) []byte {
	k.buffer = append(k.buffer[:0], key...)
	return k.buffer
}

func (k *keys) page(pairNumber, page uint64) []byte {
	k.buffer = codec.AppendUints(append(k.buffer[:0], tagSettled), pairNumber, page)
	return k.buffer
}

func (k *keys) named(tag byte, service, name string) []byte {
	k.buffer = append(codec.AppendBytes(append(k.buffer[:0], tag), service), name...)
	return k.buffer
}

func (k *keys) share(peer string, source bool, service string) []byte {
	k.buffer = append(codec.AppendBool(peerKey(k.buffer[:0], tagUsage, peer), source), service...)
	return k.buffer
}

// mustDecode stops the ledger if one of the broker's own records is missing or damaged.
func mustDecode(what string, err error) {
	if err != nil {
		panic(kv.Failure{Err: fmt.Errorf("%s record: %w", what, err)})
	}
}
