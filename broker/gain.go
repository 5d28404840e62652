package broker

// gain is how many times the calls, and the bytes, of its own call a run of Execute sends, to all peers.
type gain struct{ calls, bytes uint64 }

func (g gain) max(other gain) gain { return gain{max(g.calls, other.calls), max(g.bytes, other.bytes)} }

// gainWith is the gain that the run will show with one more call.
func (h *handlerContext) gainWith(size uint64) gain {
	if !h.queued || h.isAside() || h.stepping.source {
		return gain{}
	}
	sent := usage{calls: 1, bytes: size}
	for i := range h.sends {
		sent.calls, sent.bytes = sent.calls+1, sent.bytes+uint64(len(h.sends[i].message.Body))
	}
	return gain{sent.calls, min(MaxSends, 1+sent.bytes/max(1, h.callBytes))}
}

// showGain comes before a call joins the run's others, and returns the gain that all of them then show. The next such
// run may find the route of an earlier call full, before it has shown anything.
func (h *handlerContext) showGain(size uint64) gain {
	shown := h.gainWith(size)
	for i := range h.sends {
		h.sends[i].gain = shown
	}
	return shown
}
