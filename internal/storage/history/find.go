package history

import (
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// mostHeights bounds an answer of Find.
const mostHeights = 1024

// Find answers a request whose heights are in order and not past the last block. Blocks that are not
// indexed yet are all named, so a slow or lost index costs time and never hides a call.
func (h *History) Find(request *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	questions := map[topic]bool{}
	for _, service := range request.GetServices() {
		questions[topic{request.GetIncoming(), request.GetRolledBack(), service, request.GetPeer()}] = true
	}
	if len(questions) == 0 {
		questions[topic{request.GetIncoming(), request.GetRolledBack(), "", request.GetPeer()}] = true
	}

	// The open span is read first. If it closes meanwhile, the index has it too.
	span, length, blocks := h.openAnswers(questions)
	from, err := h.Since(request.GetSinceUnixMs())
	if err != nil {
		return nil, err
	}
	from = max(from, request.GetFrom())

	heights := appendHeights(nil, span, blocks, from)
	unindexed := max(from, firstOf(span)+uint64(length))
	for height := range uint64(mostHeights) {
		heights = append(heights, unindexed+height)
	}
	for question := range questions {
		more, err := h.index.answers(question, from, mostHeights)
		if err != nil {
			return nil, err
		}
		heights = append(heights, more...)
		slices.Sort(heights)
		heights = slices.Compact(heights)[:mostHeights]
	}
	through := min(heights[mostHeights-1], request.GetTo())
	return &ledgerv1.FindResponse{
		Heights: slices.DeleteFunc(heights, func(height uint64) bool { return height > through }), Through: through,
	}, nil
}

// openAnswers returns the open span's number and length, and those of its blocks that answer any question.
func (h *History) openAnswers(questions map[topic]bool) (span uint64, length int, blocks uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for question, its := range h.open.answers() {
		if questions[question] {
			blocks |= its
		}
	}
	return h.indexed, len(h.open.timesMs), blocks
}
