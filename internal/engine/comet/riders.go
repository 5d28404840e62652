package comet

import (
	"math"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
)

const (
	// fieldRules is the first version of the rules under which a manifest has fields.
	fieldRules = 5
	// These bound the encoding of a manifest's riders, when it is packed and when it has fields.
	maxPackedBytes, maxFieldBytes = 64 << 10, 192 << 10
	// maxNamed peers fit in each list of them, beside the other fields.
	maxNamed = 512
	// passedPlace comes before the time that has passed. It is no limit's place, so earlier rules read no further.
	passedPlace = math.MaxUint32 - 1
	// passedRules is the first version of the rules that heeds that time.
	passedRules = 7
	// doubtPlace comes before a doubt, and unheardPlace before the unheard peers, which follow for the same reason.
	doubtPlace, unheardPlace = math.MaxUint32 - 2, math.MaxUint32 - 3
	// restsPlace comes before the rests, which are the last of those.
	restsPlace = math.MaxUint32 - 4
)

// riders are the parts of a manifest that most blocks leave empty.
type riders struct {
	// limits and orders are as in broker.Env.
	limits []broker.Limit
	orders []byte
	// testimony is what the proposer says of the ledger's history. It needs fieldRules.
	testimony []byte
	// passedOver is as in broker.Env, and needs fieldRules too.
	passedOver []string
	// passed, if set, is as in broker.BlockTimeWithin. No validator checks it, since a false one can only keep a ledger
	// that is ahead from getting further ahead in this block.
	passed *time.Duration
	// doubt is as in broker.Env, within the bounds of execution.doubt.
	doubt broker.Doubt
	// unheard is as in broker.Env.
	unheard broker.Unheard
	// rests are as in broker.Env.
	rests []broker.Rest
}

// encodedRiders can be read only by one who knows how many services the ledger has.
type encodedRiders struct {
	// fielded is false for the packed form of rules 4.
	fielded bool
	bytes   string
}

// encode leaves out the last limits if they do not fit, since any limits are safe and no node takes larger riders.
func (r riders) encode(rules uint32) encodedRiders {
	encoded := r.encodeAll(rules)
	for kept := len(r.limits); !encoded.fit() && kept > 0; encoded = r.encodeAll(rules) {
		kept = kept * 7 / 8
		r.limits = r.limits[:kept]
	}
	return encoded
}

func (e encodedRiders) fit() bool {
	return len(e.bytes) <= maxPackedBytes || e.fielded && len(e.bytes) <= maxFieldBytes
}

func (r riders) encodeAll(rules uint32) encodedRiders {
	if rules < fieldRules {
		return encodedRiders{bytes: string(r.pack())}
	}
	out := codec.AppendBytes(codec.AppendBytes(nil, r.orders), r.testimony)
	out = appendPeers(out, r.passedOver)
	for place, limit := range r.limits {
		if limit != (broker.Limit{}) {
			out = codec.AppendUints(out, uint64(place), uint64(limit.Runs), uint64(limit.Pool), uint64(limit.Cost))
		}
	}
	if r.passed != nil && rules >= passedRules {
		out = codec.AppendUints(out, passedPlace, uint64(min(r.passed.Milliseconds(), math.MaxInt32)))
	}
	if d := r.doubt; d != (broker.Doubt{}) && rules >= registry.GuardedRules {
		out = codec.AppendUints(out, doubtPlace, uint64(d.Leapt), uint64(d.Unseen))
	}
	if u := r.unheard; len(u.Peers) > 0 && rules >= registry.GuardedRules {
		out = appendPeers(codec.AppendUints(out, unheardPlace, uint64(u.SinceMs)), u.Peers)
		out = codec.AppendBool(out, len(u.Peers) > maxNamed)
	}
	if len(r.rests) > 0 && rules >= broker.RestRules {
		out = codec.AppendUints(out, restsPlace, uint64(len(r.rests)))
		for _, rest := range r.rests {
			out = codec.AppendBool(skip.AppendCall(out, rest.Call), rest.OfPeer)
		}
	}
	return encodedRiders{true, string(out)}
}

func appendPeers(out []byte, peers []string) []byte {
	peers = peers[:min(len(peers), maxNamed)]
	out = codec.AppendUints(out, uint64(len(peers)))
	for _, peer := range peers {
		out = codec.AppendBytes(out, peer)
	}
	return out
}

func readPeers(in *codec.Reader) (peers []string) {
	for range in.UpTo(maxNamed) {
		peers = append(peers, in.Text())
	}
	return peers
}

// decode accepts any bytes, since they come from the block's proposer. What does not decode sets no limit.
func (e encodedRiders) decode(services int) riders {
	in, r := codec.NewReader([]byte(e.bytes)), riders{}
	if in.Len() == 0 {
		return r
	}
	if r.limits = make([]broker.Limit, 2*services); !e.fielded {
		r.unpack(&in)
		return r
	}
	r.orders, r.testimony, r.passedOver = in.Bytes(), in.Bytes(), readPeers(&in)
	for in.Len() > 0 {
		place := in.Uint()
		if place >= restsPlace {
			r.readLast(&in, place)
			break
		}
		limit := broker.Limit{
			Runs: uint32(in.UpTo(math.MaxUint32)), Pool: broker.Pool(in.UpTo(uint64(broker.RestedSends))),
			Cost: uint32(in.UpTo(math.MaxUint32)),
		}
		if in.Err() != nil || place >= uint64(len(r.limits)) {
			break
		}
		r.limits[place] = limit
	}
	return r
}

// readLast reads those that follow the limits, in their order. The first one's place has been read.
func (r *riders) readLast(in *codec.Reader, place uint64) {
	if place == passedPlace {
		r.passed = new(time.Duration(in.UpTo(math.MaxInt32)) * time.Millisecond)
		place = in.Uint()
	}
	if place == doubtPlace {
		r.doubt.Leapt, r.doubt.Unseen = time.Duration(in.UpTo(math.MaxInt64)), time.Duration(in.UpTo(math.MaxInt64))
		place = in.Uint()
	}
	if place == unheardPlace {
		r.unheard = broker.Unheard{SinceMs: in.Int(), Peers: readPeers(in), Others: in.Bool()}
		place = in.Uint()
	}
	if place == restsPlace {
		for range in.UpTo(limit.BlockOrders) {
			r.rests = append(r.rests, broker.Rest{Call: skip.ReadCall(in), OfPeer: in.Bool()})
		}
	}
}
