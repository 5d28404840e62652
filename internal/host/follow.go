package host

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/storage/history"
)

// Follow queues nothing: a slow follower falls behind and reads the history. One that asks for a height
// which this node has not reached waits for it.
func (s service) Follow(
	ctx context.Context, request *ledgerv1.FollowRequest, link ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	stream, err := s.openStream(ctx, Member|Reader)
	if err != nil {
		return err
	}
	defer s.closeStream(stream)
	wanted, err := sectionsOf(request)
	if err != nil {
		return err
	}
	height := request.GetFrom()
	if height == 0 {
		height = s.chain.latest.Load().block.GetHeight() + 1
	}
	if err := link.SendHeaders(); err != nil {
		return err
	}
	previous := request.GetPreviousTimeUnixMs()
	for request.GetTo() == 0 || height <= request.GetTo() {
		// A follower still gets the block that takes its role away, since it may have asked for that itself.
		if stream.ctx.Err() != nil && height > stream.revokedAt.Load() {
			return context.Cause(stream.ctx)
		}
		latest := s.chain.latest.Load()
		if err := s.continues(ctx, latest, height-1, previous); err != nil {
			return err
		}
		if height > latest.block.GetHeight() {
			select {
			case <-latest.superseded:
			case <-stream.ctx.Done():
			}
			continue
		}
		block, err := s.recordFor(ctx, latest, height, wanted)
		if err != nil {
			return err
		}
		response, isLatest := new(ledgerv1.FollowResponse), height == latest.block.GetHeight()
		response.Block, err = sendAhead(link.Send, wanted, block, func() (*ledgerv1.Block, error) {
			return s.record(ctx, s.chain.latest.Load(), height)
		})
		if err != nil {
			return err
		}
		if isLatest {
			response.CutsInUs = s.cutsInMicros()
		}
		if err := link.Send(response); err != nil {
			return err
		}
		height, previous = height+1, 0
	}
	return nil
}

// continues refuses a follower whose last block, of the given height and time, is not of this history.
// Block time never falls, so that may show before this node has reached the height.
func (h *Host) continues(ctx context.Context, latest *Publication, height uint64, timeMs int64) error {
	nearest := min(height, latest.block.GetHeight())
	if timeMs == 0 || nearest == 0 {
		return nil
	}
	block, err := h.record(ctx, latest, nearest)
	if err != nil {
		return err
	}
	if own := block.GetTimeUnixMs(); own > timeMs || nearest == height && own != timeMs {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"the history has changed: block %d was made at %s, but this node's block %d at %s",
			height, time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano), nearest,
			time.UnixMilli(own).UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// recordFor is record, but may give a reader who wants only a rotation's proof no more than that. Every later
// outcome's proof has it, and must not depend on the archive.
func (h *Host) recordFor(ctx context.Context, p *Publication, height uint64, wanted sections) (*ledgerv1.Block, error) {
	proofAlone := wanted == sections{ledgerv1.Section_SECTION_PROOF: true}
	if proofAlone && slices.Contains(p.roles.registry.Rotations, height) {
		if kept, err := h.history.Keep(height); err == nil {
			return kept, nil
		}
	}
	return h.record(ctx, p, height)
}

// record returns the record of a height that is no later than the publication's.
func (h *Host) record(ctx context.Context, p *Publication, height uint64) (*ledgerv1.Block, error) {
	if height == p.block.GetHeight() {
		return p.block, nil
	}
	block, err := h.oldBlocks.Block(ctx, height)
	if err == nil || ctx.Err() != nil {
		return block, err
	} else if errors.Is(err, history.ErrArchived) {
		return nil, connect.Errorf(connect.CodeOutOfRange, "block %d is %v", height, err)
	}
	h.config.Logger.Error("cannot read a finalized block", "height", height, "error", err)
	// The archive's failures are refusals. Its nodes share it, so a client gains nothing by moving to another.
	switch {
	case history.IsLost(err):
		return nil, connect.NewError(connect.CodeDataLoss, err.Error())
	case errors.Is(err, history.ErrOutOfReach):
		return nil, connect.Errorf(connect.CodeOutOfRange, "block %d is %v", height, history.ErrOutOfReach)
	}
	return nil, connect.Errorf(connect.CodeInternal, "this node of ledger %s cannot read block %d",
		h.config.Ledger, height)
}

type sections [ledgerv1.Section_SECTION_PROOF + 1]bool

func sectionsOf(request *ledgerv1.FollowRequest) (wanted sections, err error) {
	if request.GetTo() != 0 && request.GetTo() < request.GetFrom() {
		return wanted, connect.Errorf(connect.CodeInvalidArgument, "the last height, %d, is before the first, %d",
			request.GetTo(), request.GetFrom())
	}
	for _, section := range request.GetSections() {
		if section <= 0 || int(section) >= len(wanted) {
			return wanted, connect.Errorf(connect.CodeInvalidArgument, "there is no section %d", section)
		}
		wanted[section] = true
	}
	return wanted, nil
}

func (wanted *sections) of(block *ledgerv1.Block) *ledgerv1.Block {
	pick := func(section ledgerv1.Section, events []byte) []byte {
		if wanted[section] {
			return events
		}
		return nil
	}
	part := &ledgerv1.Block{
		Height: block.GetHeight(), TimeUnixMs: block.GetTimeUnixMs(), CutUnixUs: block.GetCutUnixUs(),
		BusyUs: block.GetBusyUs(), StepsPerS: block.GetStepsPerS(),
		Steps: block.GetSteps(), TransactionBytes: block.GetTransactionBytes(), ProofBytes: block.GetProofBytes(),
		Results:     pick(ledgerv1.Section_SECTION_RESULTS, block.GetResults()),
		Outcomes:    pick(ledgerv1.Section_SECTION_OUTCOMES, block.GetOutcomes()),
		Verdicts:    pick(ledgerv1.Section_SECTION_VERDICTS, block.GetVerdicts()),
		Offers:      pick(ledgerv1.Section_SECTION_OFFERS, block.GetOffers()),
		Logs:        pick(ledgerv1.Section_SECTION_LOGS, block.GetLogs()),
		Notices:     pick(ledgerv1.Section_SECTION_NOTICES, block.GetNotices()),
		Attestation: pick(ledgerv1.Section_SECTION_PROOF, block.GetAttestation()),
	}
	if wanted[ledgerv1.Section_SECTION_OUTCOMES] || wanted[ledgerv1.Section_SECTION_VERDICTS] {
		part.Seed = block.GetSeed()
	}
	if wanted[ledgerv1.Section_SECTION_NOTICES] {
		part.Timing = block.GetTiming()
	}
	if wanted[ledgerv1.Section_SECTION_PROOF] {
		part.Statements = block.GetStatements()
	}
	return part
}
