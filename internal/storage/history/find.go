package history

import (
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
)

// mostHeights bounds an answer of Find.
const mostHeights = 1024

// Find answers a request whose heights are in order and not past the last block. Blocks that are not
// indexed are all named, so a slow, lost or damaged index costs time and never hides a call.
func (h *History) Find(request *ledgerv1.FindRequest) *ledgerv1.FindResponse {
	heights, err := h.firstHeights(request)
	if err != nil {
		heights = consecutive(request.GetFrom()) // The table has logged its damage.
	}
	through := min(heights[mostHeights-1], request.GetTo())
	return &ledgerv1.FindResponse{
		Heights: slices.DeleteFunc(heights, func(height uint64) bool { return height > through }), Through: through,
	}
}

func consecutive(from uint64) (heights []uint64) {
	for i := range uint64(mostHeights) {
		heights = append(heights, from+i)
	}
	return heights
}

// firstHeights returns mostHeights blocks that may answer a request, whatever its end.
func (h *History) firstHeights(request *ledgerv1.FindRequest) ([]uint64, error) {
	questions := map[catalog.Topic]bool{}
	services := []string{""}
	if named := request.GetServices(); len(named) > 0 {
		services = append(slices.Clip(named), catalog.AnyService)
	}
	for _, service := range services {
		questions[catalog.Topic{
			Incoming: request.GetIncoming(), RolledBack: request.GetRolledBack(),
			Service: service, Peer: request.GetPeer(),
		}] = true
	}

	// The open span is read first. If it closes meanwhile, the index has it too.
	span, length, blocks := h.openAnswers(questions)
	from, err := h.Since(request.GetSinceUnixMs())
	if err != nil {
		return nil, err
	}
	from = max(from, request.GetFrom())

	unindexed := catalog.FirstOf(span) + uint64(length)
	heights := append(appendHeights(nil, span, blocks, from), consecutive(max(from, unindexed))...)
	unread, err := h.index.numbers(unreadKind)
	if err != nil {
		return nil, err
	}
	for height := range unread {
		if height >= from {
			heights = append(heights, height)
		}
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
	return heights, nil
}

// openAnswers returns the open span's number and length, and those of its blocks that answer any question.
func (h *History) openAnswers(questions map[catalog.Topic]bool) (span uint64, length int, blocks uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for question, its := range answersIn(h.open) {
		if questions[question] {
			blocks |= its
		}
	}
	return h.indexed, len(h.open.TimesMs), blocks
}
