package rpcserver

import (
	"math"
	"strings"

	"tidewater.example/ferry/internal/network/identity"
)

// Charges cannot bound the sum of all relays, since hundreds of sound ones each keep a stream open that holds next to
// nothing. So the sum counts what calls do hold. See journal/bugs/many-relays-exhaust-a-node-together.md.
const (
	// ownerBytes is what the callers of one Claim.Owner may hold together, and allOwnersBytes those of all.
	ownerBytes     = AccountBytes
	allOwnersBytes = 2 * ownerBytes
	// callBytes is what a call holds with no message: its goroutines, and perhaps a connection of its own.
	callBytes = 32 << 10
)

// A holding is the bytes of a call, or the sum of its parts. All holdings have owners as their parts, an owner has
// keys, a key connections, and a connection calls. The lock of the accounts guards them.
type holding struct {
	bytes int
	whole *holding
	name  any
	parts map[any]*holding
}

// part finds or makes the holding that these names lead to.
func (h *holding) part(names ...any) *holding {
	for _, name := range names {
		if h.parts == nil {
			h.parts = map[any]*holding{}
		}
		if h.parts[name] == nil {
			h.parts[name] = &holding{whole: h, name: name}
		}
		h = h.parts[name]
	}
	return h
}

// add changes a holding and all that it is part of. One that becomes empty is a part of nothing from then on.
func (h *holding) add(bytes int) {
	for h != nil {
		whole := h.whole
		if h.bytes += bytes; h.bytes == 0 && whole != nil {
			delete(whole.parts, h.name)
			h.whole = nil
		}
		h = whole
	}
}

func (h *holding) largestPart() (largest *holding) {
	for _, part := range h.parts {
		if largest == nil || part.bytes > largest.bytes {
			largest = part
		}
	}
	return largest
}

// weigh is for all holdings. An owner weighs as much as the lightest of its members has, under all owners. So members
// gain nothing by sharing keys, and add nothing to the weight of a key that another member lists.
func (h *holding) weigh(bytesOf func(owner *holding) int) map[*holding]int {
	byMember, weights := map[string]int{}, make(map[*holding]int, len(h.parts))
	for name, owner := range h.parts {
		bytes := bytesOf(owner)
		for member := range strings.FieldsSeq(name.(string)) {
			byMember[member] += bytes
		}
	}
	for name, owner := range h.parts {
		weights[owner] = math.MaxInt
		for member := range strings.FieldsSeq(name.(string)) {
			weights[owner] = min(weights[owner], byMember[member])
		}
	}
	return weights
}

// shrinkTo closes the largest connections of the parts that it is told to choose.
func (h *holding) shrinkTo(bytes int, choose func(*holding) *holding) {
	for h != nil && h.bytes > bytes {
		largest := choose(h)
		conn, found := largest.name.(*payer)
		for !found {
			largest = largest.largestPart()
			conn, found = largest.name.(*payer)
		}
		largest.add(-largest.bytes)
		conn.evict()
	}
}

// openHolding begins to count what a call holds. The caller must call end.
func (a *accounts) openHolding(owner string, key identity.PublicKey, conn *payer) (hold func(bytes int), end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	call := a.held.part(owner, key, conn, new(byte))
	grow := func(bytes int) {
		used := a.usageOf(owner)
		if call.add(bytes); bytes > 0 {
			a.serial++
			used.grew = a.serial
			a.held.parts[owner].shrinkTo(ownerBytes, (*holding).largestPart)
			a.held.shrinkTo(allOwnersBytes, a.ownerToShrink)
		}
	}
	grow(callBytes)
	hold = func(bytes int) {
		a.mu.Lock()
		defer a.mu.Unlock()
		grow(bytes)
	}
	return hold, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		grow(-call.bytes)
	}
}
