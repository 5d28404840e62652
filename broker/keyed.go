package broker

import (
	"cmp"
	"encoding/binary"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/txn"
)

const keyIDBytes = kv.PermanentKeyBytes

// keyID is where a service's key has its record: a tag and 16 bytes of the key's hash. A dated key has
// its date in place of the first five, so that those of one time lie together on disk.
type keyID struct {
	bytes  [keyIDBytes]byte
	dateMs int64
}

func idOf(service, key string) keyID { return hashedID(txn.HashKey(service, key), key) }

// hashedID takes only the date from key.
func hashedID(hash txn.KeyHash, key string) (id keyID) {
	id.bytes[0] = tagOwnKey
	copy(id.bytes[1:], hash[:])
	if dateMs, dated := txn.KeyDate(key); dated {
		id.dateMs, id.bytes[0], id.bytes[1] = dateMs, tagDatedKey, byte(dateMs/1000>>32)
		binary.BigEndian.PutUint32(id.bytes[2:], uint32(dateMs/1000))
	}
	return id
}

// datedID takes the bytes that follow the tag.
func datedID(untagged []byte) (id keyID) {
	id.bytes[0] = tagDatedKey
	copy(id.bytes[1:], untagged)
	id.dateMs = 1000 * (int64(id.bytes[1])<<32 | int64(binary.BigEndian.Uint32(id.bytes[2:])))
	return id
}

func (id *keyID) dated() bool { return id.bytes[0] == tagDatedKey }

// barredKey is the record of a withdrawn key. No other is this short.
var barredKey = []byte{0}

// placedBar is that from rules 8, which has the withdrawal's block. It can outlast the record of the key's invocation,
// so it has the height at which that succeeded too, or zero. It begins as a call's would, with no place.
func placedBar(invokedHeight, height uint64) []byte {
	return codec.AppendUints(nil, 0, 0, invokedHeight, height)
}

// shortDigest is enough of a content digest to tell a resend from a conflict. Only the key's own
// service chooses either content, so nobody gains by a collision.
type shortDigest [8]byte

// keyed is what a key stands for: a call, or else nothing yet, nothing ever, or nobody knows what (R7).
type keyed struct {
	// pairNumber, or pair for a key of rules version 1, and index are the call's place.
	pairNumber, index uint64
	pair              *pair
	savedHeight       uint64
	digest            shortDigest
	// mark is that of the call's operation, or zero if it was saved before rules 4.
	mark txn.AfterDigest

	barred, forgotten bool
	// barredHeight is zero but for a placedBar, whose savedHeight is the invocation's.
	barredHeight uint64
}

func (k *keyed) saved() bool { return k.index > 0 }

func (k *keyed) on(p *pair) bool { return k.pair == p || k.pairNumber > 0 && k.pairNumber == p.number }

func (s *state) keyed(id *keyID, service, key string) keyed {
	stored := s.reader.Get(s.keys.whole(id.bytes[:]))
	switch {
	case stored != nil && s.outlived(id):
		return keyed{forgotten: true}
	case len(stored) > len(barredKey):
		r := codec.NewReader(stored)
		k := keyed{pairNumber: r.Uint(), index: r.Uint(), savedHeight: r.Uint()}
		if k.saved() {
			copy(k.digest[:], r.Take(uint64(len(k.digest))))
		} else {
			k.barred, k.barredHeight = true, r.Uint()
		}
		if r.Len() > 0 {
			copy(k.mark[:], r.Take(uint64(len(k.mark))))
		}
		mustDecode("key", r.Done())
		return k
	case stored != nil:
		return keyed{barred: true}
	case id.dated():
		return keyed{forgotten: uint64(id.dateMs) < s.memory().keyHorizonMs}
	case s.memory().plainKeys:
		return s.plainKeyed(service, key)
	}
	return keyed{}
}

// plainKeyed reads a key of rules version 1. Its call is open, or was settled under those rules, so
// the call's record is still there.
func (s *state) plainKeyed(service, key string) keyed {
	stored := s.reader.Get(s.keys.named(tagPlainKey, service, key))
	if len(stored) <= len(barredKey) {
		return keyed{barred: stored != nil}
	}
	r := codec.NewReader(stored)
	place := event.ReadPlace(&r)
	mustDecode("key", r.Done())
	p := s.pair(s.routesWith(place.Peer), true, place.Pair)
	record := decodeCall(s.storedCall(p, place.Index))
	return keyed{pair: p, index: place.Index, savedHeight: record.savedHeight, digest: shortDigest(record.digest[:])}
}

// pairOf returns the pair of a key that has a call.
func (s *state) pairOf(k *keyed) *pair {
	if k.pair == nil {
		k.pair = s.pairByID(s.reader.Get(s.keys.numbered(tagPairNumber, nil, k.pairNumber)))
	}
	return k.pair
}

func (b *Block) setKey(id *keyID, pairNumber, index uint64, call *callRecord, mark txn.AfterDigest) {
	value := codec.AppendUints(b.value[:0], pairNumber, index, call.savedHeight)
	value = append(value, call.digest[:len(shortDigest{})]...)
	if mark != (txn.AfterDigest{}) {
		value = append(value, mark[:]...)
	}
	b.set(b.keys.whole(id.bytes[:]), value)
}

// noAfter is how a strict after names the first call of a chain, whose key's record has no digest.
var noAfter = txn.DigestAfter("")

// unmetAfter says why a call on this pair may not follow the one that it names, or returns "" (R7).
func (b *Block) unmetAfter(op *txn.Op, p *pair) string {
	unused, after, unless := txn.CutUnless(op.After)
	switch {
	case !unless:
		after = op.After
	case b.keyed(new(idOf(op.Service, unused)), op.Service, unused) != (keyed{}):
		return "the key that the after needs unused is withdrawn, or has a call"
	case after == "":
		return ""
	}
	key, itsAfter, strict := txn.CutStrictAfter(after)
	if !strict {
		key = after
	}
	id := idOf(op.Service, key)
	if hash, date, is := txn.CutStandIn(key); is && (strict || unless) {
		id = hashedID(hash, date)
	}
	switch before := b.keyed(&id, op.Service, key); {
	case before.forgotten:
		return "the after key is forgotten: look it up, and if it has a call, send this one with no after"
	case !before.on(p):
		return "the after key has no saved call on this pair"
	case op.InSeries() && before.mark != op.Series:
		return "the after key's call was not saved in this series"
	case strict && cmp.Or(before.mark, noAfter) != itsAfter:
		return "the after key's call was saved with another after of its own"
	}
	return ""
}

// numberPair gives a source's pair the number by which keys name it. Its calls up to lastPlain were
// saved under rules version 1.
func (b *Block) numberPair(p *pair, lastPlain uint64) {
	if p.number > 0 {
		return
	}
	m := b.memory()
	m.pairs, m.dirty = m.pairs+1, true
	p.number, p.lastPlain = m.pairs, lastPlain
	b.store.Set(b.keys.numbered(tagPairNumber, nil, p.number), p.id)
}
