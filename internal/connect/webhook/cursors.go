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
	pasts := map[string]connect.Past{outcomes: connect.Outcomes}
	if k.Serve {
		pasts[verdicts] = connect.Verdicts
		if err := k.barVotes(c); err != nil {
			return nil, err
		}
	}
	cursors, changed := map[string]*ferryv1.Cursor{}, map[string]*ferryv1.Cursor{}
	for stream, past := range pasts {
		cursor, err := k.spool.cursor(stream)
		if err == nil && (cursor == nil || k.FromBlock > 0 && k.FromBlock <= cursor.Height) {
			cursor, err = k.First(k.ctx, c, past)
			changed[stream] = cursor
		}
		if err != nil {
			return nil, err
		}
		cursors[stream] = cursor
	}
	if k.FromBlock == 0 {
		return cursors, k.spool.rewind(changed, 0)
	} else if len(changed) == 0 {
		return nil, fmt.Errorf("--from-block %d would pass over blocks that %s has yet to take: leave it out, "+
			"or remove that file if another program has applied them", k.FromBlock, k.State)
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

// barVotes voids the votes that are on their way, unless the spool shows that the service has kept its reservations.
// Whatever those votes have decided is then in the blocks that the client has heard of.
func (k *connector) barVotes(c *client.Client) error {
	if cursor, err := k.spool.cursor(verdicts); err != nil || cursor != nil && k.FromBlock == 0 {
		return err
	}
	return c.Disband(k.ctx, k.Service)
}
