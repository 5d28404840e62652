package offsite

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/storage/archive"
)

// A gate says whether one validator may sign in one generation. Every change to it is a compare-and-swap.
type gate struct {
	// Location is the archive's, as the validator knows it. A replica of the gate therefore names its original, until
	// the validator has finished a start there.
	Location string `json:"location"`
	// Started says that it has finished one at that Location, so that no block after its data was signed elsewhere.
	Started bool `json:"started,omitempty"`
	// Floor is the first height of which no copy may have been deleted. A free name below it shows nothing.
	Floor uint64 `json:"floor"`
	// Signed is the last block that the validator may have signed through another archive, before it moved here.
	Signed uint64 `json:"signed,omitempty"`
	// Arriving says that it has yet to try to close its gate there, by which a recovery could still go.
	Arriving bool  `json:"arriving,omitempty"`
	Stop     *Stop `json:"stop,omitempty"`
	// MovedTo says where the validator signs now, if it has left.
	MovedTo string `json:"moved_to,omitempty"`
	// Edition is that of the archive for which it has left.
	Edition uint64 `json:"edition,omitempty"`
	// Whole is only in a generation's announcement, and is as DeclareWhole says.
	Whole bool `json:"whole,omitempty"`
}

// isLeft is false if the validator has only taken another name for the same place.
func (g *gate) isLeft(here string) bool { return g.MovedTo != "" && g.MovedTo != here }

func (g *gate) hasStarted(here string) bool { return g.Started && g.Location == here }

func (g *gate) left() error {
	return fmt.Errorf("%w, and gone on with %.200q: this node has its former settings", errMoved, g.MovedTo)
}

// fencesPrefix starts the names of the folders that hold this ledger's gates.
func (s *Site) fencesPrefix() string { return "f" + s.owner() + "." }

func (f folder) stopName() string    { return f.fencesPrefix() + f.generation.String() + "/stop" }
func (f folder) gatesPrefix() string { return f.fencesPrefix() + f.generation.String() + "/v" }

// getGate also gives the version of one that is damaged.
func (f folder) getGate(ctx context.Context, name string) (gate, archive.Version, error) {
	content, version, err := f.Read(ctx, name)
	if err != nil {
		return gate{}, version, err
	}
	var g gate
	if json.Unmarshal(content, &g) != nil || g.Location == "" || g.Stop != nil && !f.isSignedStop(g.Stop) {
		return gate{}, version, fmt.Errorf("the archive's object %s is no gate, so %w", name, archive.ErrDamaged)
	}
	return g, version, nil
}

// changeGate writes what change makes of a gate, and begins again if another has written first. lost is why there is
// no gate to change, or nil.
func (f folder) changeGate(ctx context.Context, name string, change func(g *gate, lost error) error) error {
	for {
		before, version, err := f.getGate(ctx, name)
		if isSilence(err) || errors.Is(err, archive.ErrJunk) {
			return err
		}
		after := before
		if err := change(&after, err); err != nil || after == before {
			return err
		}
		content, _ := json.Marshal(after) // It has only text and numbers.
		if err := f.Swap(ctx, name, version, content); !errors.Is(err, archive.ErrChanged) {
			return err
		}
	}
}

// changeGates is changeGate for each of the generation's.
func (f folder) changeGates(ctx context.Context, change func(g *gate, lost error) error) error {
	gates, err := f.List(ctx, f.gatesPrefix(), false)
	for _, o := range gates {
		err = errors.Join(err, f.changeGate(ctx, o.Name, change))
	}
	return err
}

// raiseFloors must succeed before any copy below a height is deleted. It fails once the generation is stopped, since a
// recovery may be reading those copies.
func (f folder) raiseFloors(ctx context.Context, height uint64) error {
	return f.changeGates(ctx, func(g *gate, lost error) error {
		if g.Stop != nil {
			return g.Stop
		} else if lost == nil {
			g.Floor = max(g.Floor, height)
		}
		return nil
	})
}
