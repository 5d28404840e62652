package host

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// moveRequestLife is how long an admin's request for a move waits for the others'.
	moveRequestLife = 24 * time.Hour
	// mostPlaceBytes has room for a store for each of many nodes.
	mostPlaceBytes = 64 << 10
)

// Placement is a node's note of where its ledger's archive is. No block holds that, since a ledger that has lost its
// bucket can make none.
type Placement interface {
	Archive() *memberv1.Archive
	// Bind notes that no network file may change it any more.
	Bind() error
	// Check fails unless the node could sign through another archive.
	Check(context.Context, *memberv1.Archive) error
	// Move returns once the node will start with another archive, and ends its run.
	Move(*memberv1.Archive) error
}

// archiveFor tells the ledger's other nodes where its archive is, and anyone else only whether it has one.
func (h *Host) archiveFor(ctx context.Context) *memberv1.Archive {
	past := h.config.History
	archive := &memberv1.Archive{Place: past.Place, Versioned: past.Versioned, OffSite: past.OffSite}
	if h.config.Placement != nil {
		archive = h.config.Placement.Archive()
	}
	if caller, _ := rpcserver.Caller(ctx); h.isSibling(caller) || archive.GetPlace() == "" {
		return archive
	}
	return &memberv1.Archive{Place: netfile.WithheldArchive}
}

// moveRequests has the last move that each admin has asked for. They end with the node's run.
type moveRequests struct {
	mu      sync.Mutex
	byAdmin map[registry.Key]moveRequest
}

type moveRequest struct {
	place     string
	versioned bool
	at        time.Time
}

// add returns how many more admins must ask for the same.
func (w *moveRequests) add(current *registry.Registry, admin registry.Key, next moveRequest) (lacking int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byAdmin == nil {
		w.byAdmin = map[registry.Key]moveRequest{}
	}
	w.byAdmin[admin] = next
	asking, _ := current.Approvers(func(key registry.Key) bool {
		theirs := w.byAdmin[key]
		return theirs.place == next.place && theirs.versioned == next.versioned &&
			time.Since(theirs.at) < moveRequestLife
	})
	return max(0, current.Need()-len(asking))
}

// MoveArchive goes by the last stored block, since a ledger that waits for its bucket may not be answering.
func (s memberService) MoveArchive(
	ctx context.Context, request *memberv1.MoveArchiveRequest,
) (*memberv1.MoveArchiveResponse, error) {
	placement, place := s.config.Placement, request.GetPlace()
	if placement == nil {
		return nil, connect.Errorf(connect.CodeUnimplemented, "engine %s takes its archive from the network file",
			s.config.Engine)
	}
	var current *registry.Registry
	if err := s.readUnstarted(s.config.Decided, func(view *broker.View) { current = view.Registry() }); err != nil {
		return nil, err
	}
	caller, known := rpcserver.Caller(ctx)
	if !known || !current.IsAdmin(registry.Key(caller)) {
		return nil, connect.Errorf(connect.CodePermissionDenied, "only an admin of %s moves its archive",
			s.config.Ledger)
	} else if place == "" || len(place) > mostPlaceBytes {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "a place has 1 to %d bytes", mostPlaceBytes)
	}
	now := placement.Archive()
	response := &memberv1.MoveArchiveResponse{
		Edition: now.GetEdition(),
		Moved:   now.GetBound() && now.GetPlace() == place && now.GetVersioned() == request.GetVersioned(),
		Running: s.config.History.Place == place && !s.streams.paused.Load(),
	}
	if response.GetMoved() {
		return response, checkPlace(ctx, placement, now)
	}
	lacking := s.moves.add(current, registry.Key(caller), moveRequest{place, request.GetVersioned(), time.Now()})
	if response.LackingAdmins = uint32(lacking); lacking > 0 {
		return response, nil
	}
	next := &memberv1.Archive{
		Place: place, Versioned: request.GetVersioned(), OffSite: true, Bound: true, Edition: request.GetEdition(),
	}
	if err := checkPlace(ctx, placement, next); err != nil {
		return nil, err
	} else if next.GetEdition() == 0 {
		return response, nil
	}
	if err := placement.Move(next); err != nil {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "it cannot move: %v", err)
	}
	response.Moved, response.Running = true, false
	return response, nil
}

func checkPlace(ctx context.Context, placement Placement, archive *memberv1.Archive) error {
	if err := placement.Check(ctx, archive); err != nil {
		return connect.Errorf(connect.CodeFailedPrecondition, "it could not sign through that archive: %v", err)
	}
	return nil
}
