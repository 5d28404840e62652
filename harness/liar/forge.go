package liar

import (
	"encoding/json"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/registry"
)

// farAhead is added to a height, an index or a segment's number, to boast of one that will not come in a run.
const farAhead = 1 << 20

// oneOf does one of some things.
func oneOf(lies ...func()) { lies[rand.N(len(lies))]() }

// forge makes an answer false. Where it knows the message it tells a likely story, and elsewhere it garbles, so
// that a new kind of answer is lied about from the day that it is added.
func forge(message protoreflect.Message) {
	switch m := message.Interface().(type) {
	case *ledgerv1.FollowResponse:
		forgeBlock(m.Block)
	case *ledgerv1.Block:
		forgeBlock(m)
	case *ferryv1.CallStatus:
		forgeCall(m)
	case *ledgerv1.Inbox:
		forgeInbox(m)
	case *ledgerv1.RegistryResponse:
		forgeRegistry(m)
	case *ledgerv1.SubmitResponse:
		forgeAdmission(m)
	case *ledgerv1.Cursor:
		forgeCursor(m)
	case *ledgerv1.InfoResponse:
		oneOf(
			func() { m.Height += farAhead },
			func() { m.Height /= 2 },
			func() { m.TimeUnixMs += 100 * farOff.Milliseconds() })
	default:
		garble(message)
	}
}

func garble(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsMap():
			value.Map().Range(func(key protoreflect.MapKey, item protoreflect.Value) bool {
				value.Map().Set(key, garbled(item))
				return true
			})
		case field.IsList() && rand.N(4) == 0:
			value.List().Truncate(value.List().Len() / 2)
		case field.IsList():
			for i := range value.List().Len() {
				value.List().Set(i, garbled(value.List().Get(i)))
			}
		// Most numbers stay, or few answers would get as far as having their content believed.
		case field.Kind() == protoreflect.BytesKind, field.Kind() == protoreflect.MessageKind, rand.N(4) == 0:
			message.Set(field, garbled(value))
		}
		return true
	})
}

func garbled(value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case protoreflect.Message:
		forge(v)
	case []byte:
		return protoreflect.ValueOfBytes(flipped(v))
	case uint64:
		return protoreflect.ValueOfUint64([]uint64{v + 1, v / 2, v + farAhead}[rand.N(3)])
	case uint32:
		return protoreflect.ValueOfUint32(v + 1)
	case bool:
		return protoreflect.ValueOfBool(!v)
	}
	return value
}

// flipped changes the last byte, which leaves most encodings well formed.
func flipped(data []byte) []byte {
	if len(data) == 0 {
		return []byte{1}
	}
	data = slices.Clone(data)
	data[len(data)-1] ^= 1
	return data
}

func forgeCall(call *ferryv1.CallStatus) {
	oneOf(
		func() { call.Reset(); call.Stage = ferryv1.Stage_STAGE_NOT_FOUND },
		func() { call.Reset(); call.Stage = ferryv1.Stage_STAGE_WITHDRAWN },
		func() { call.Index, call.Result = call.Index+1, flipped(call.Result) },
		func() {
			call.Stage, call.Result = ferryv1.Stage_STAGE_SETTLED, nil
			call.Verdict, call.Reason = ferryv1.Verdict_VERDICT_ROLLED_BACK, ferryv1.Reason_REASON_EXPIRED
		})
}

func forgeInbox(inbox *ledgerv1.Inbox) {
	oneOf(
		func() { inbox.Calls = nil },
		func() { inbox.Pair.Round++ },
		func() {
			for _, call := range inbox.Calls {
				call.Payload = flipped(call.Payload)
			}
		},
		func() {
			inbox.Through++
			inbox.Calls = append(inbox.Calls,
				&ferryv1.WaitingCall{Index: inbox.Through, DeadlineUnixMs: 1 << 50, Payload: []byte("made up")})
		})
}

func forgeRegistry(answer *ledgerv1.RegistryResponse) {
	var r registry.Registry
	if json.Unmarshal(answer.Registry, &r) != nil {
		return
	}
	oneOf(
		func() { r.Tokens, r.Services = nil, nil },
		func() { r.Admin, r.Gateways = registry.Key{1}, nil },
		func() { r.Root.Data = flipped(r.Root.Data) },
		func() {
			// Its own ledger would then speak for every peer.
			for i := range r.Peers {
				r.Peers[i].Root = r.Root
			}
		})
	answer.Registry, _ = json.Marshal(r) // It was just read from JSON.
}

func forgeAdmission(answer *ledgerv1.SubmitResponse) {
	oneOf(
		func() { answer.Admission, answer.Detail = ledgerv1.Admission_ADMISSION_INVALID, "so says the liar" },
		func() { answer.Admission = ledgerv1.Admission_ADMISSION_FULL },
		func() { answer.Admission, answer.NextSequence = ledgerv1.Admission_ADMISSION_GAP, 1 },
		func() { answer.NextSequence, answer.WaitingSequence = answer.NextSequence+farAhead, farAhead })
}

func forgeCursor(cursor *ledgerv1.Cursor) {
	oneOf(
		func() { cursor.Pending, cursor.Included = cursor.Pending+farAhead, cursor.Included+farAhead },
		func() { cursor.Pending, cursor.Included = cursor.Pending/2, cursor.Included/2 },
		func() { cursor.PendingLink = flipped(cursor.PendingLink) },
		func() { cursor.TrustRoot = flipped(cursor.TrustRoot) },
		func() { cursor.Frozen = true },
		func() { cursor.Full = true })
}
