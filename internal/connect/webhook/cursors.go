package webhook

import (
	"fmt"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

const verdicts, outcomes = "verdicts", "outcomes"

// findCursors returns where each stream goes on. The spool cannot tell whether the HTTP service has lost what it was
// given, so an early --from-block always goes back. A start that is refused stores nothing.
func (k *connector) findCursors(c *client.Client) (map[string]*ferryv1.Cursor, error) {
	if err := k.barVotes(c); err != nil {
		return nil, err
	}
	cursors, changed, err := k.chooseCursors(c)
	if err != nil {
		return nil, err
	} else if k.FromBlock == 0 {
		return cursors, k.spool.rewind(changed, 0)
	}
	info, err := c.Info(k.ctx)
	if err == nil {
		err = k.spool.rewind(changed, info.Height)
	}
	if err != nil {
		return nil, err
	}
	k.Logger.Info("delivering all from a block on before any offer, as each start with --from-block does",
		"block", k.FromBlock)
	return cursors, nil
}

// chooseCursors returns each stream's cursor, and those that the spool has yet to store, or else why the start is
// refused. It changes nothing.
func (k *connector) chooseCursors(c *client.Client) (cursors, changed map[string]*ferryv1.Cursor, _ error) {
	pasts := map[string]connect.Past{outcomes: connect.Outcomes}
	if k.Serve {
		pasts[verdicts] = connect.Verdicts
	}
	cursors, changed = map[string]*ferryv1.Cursor{}, map[string]*ferryv1.Cursor{}
	for stream, past := range pasts {
		cursor, err := k.spool.cursor(stream)
		if err == nil && (cursor == nil || k.FromBlock > 0 && k.FromBlock <= cursor.Height) {
			cursor, err = k.First(k.ctx, c, past)
			changed[stream] = cursor
		}
		if err != nil {
			return nil, nil, err
		}
		cursors[stream] = cursor
	}
	if k.FromBlock > 0 && len(changed) == 0 {
		return nil, nil, fmt.Errorf("--from-block %d would pass over blocks that %s has yet to take: leave it out, "+
			"or remove that file if another program has applied them", k.FromBlock, k.State)
	}
	return cursors, changed, k.spool.checkRewind(changed)
}

// barVotes voids the votes that are on their way, unless the spool shows that the service has kept its reservations.
// Whatever those votes have decided is then in the blocks that the client has heard of, so cursors are chosen after it.
func (k *connector) barVotes(c *client.Client) error {
	if cursor, err := k.spool.cursor(verdicts); err != nil || !k.Serve || cursor != nil && k.FromBlock == 0 {
		return err
	}
	// The votes of other copies are voided too, which a start that is refused must not do.
	if _, _, err := k.chooseCursors(c); err != nil {
		return err
	}
	return c.Disband(k.ctx, k.Service)
}
