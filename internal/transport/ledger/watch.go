package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	watchEvery = time.Second
	// A node whose streams bring messages is still compared with the others once in so many periods.
	busyPeriods = 5
	// Healthy nodes differ by a block, and by another while the probes travel.
	maxLagBlocks = 2
	// Surveys decide only which node a relay uses, so they go by seats that were confirmed within reseatEvery.
	reseatEvery = 10 * time.Minute
	// receiptWait lets the slowest link earn one.
	receiptWait = 5 * time.Second
)

var errSilent = errors.New("no answer")

// Compare has the client ask every node for its height, and move if its own is silent or behind. It does not block.
func (c *Client) Compare() { wake.Raise(c.doubts) }

// watch guards the open streams, on which a paused or lagging node looks like a quiet ledger.
func (c *Client) watch() {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	if c.config.OnDemand {
		ticker.Stop()
	}
	for period := 1; ; period++ {
		select {
		case <-c.life.Done():
			return
		case <-c.doubts:
		case <-ticker.C:
			if busy := c.heard.Swap(false); c.streams.Load() == 0 || (busy && period%busyPeriods != 0) {
				continue
			}
		}
		from := c.stay.Load()
		c.heard.Store(false)
		link := c.nodes[from.index].link
		moved := link.Mux.Moved()
		heights := c.probe(c.life, len(c.nodes))
		if heights[from.index] < 0 && (c.heard.Load() || c.moves(link, moved)) {
			continue // The node is at work, and the probe is queued behind that.
		}
		c.moveTo(from, c.choose(from.index, heights), fmt.Errorf("heights of the nodes are %v", heights))
		c.reseat(heights)
	}
}

// reseat is for a client that reads only hints, and so may have missed a rotation: nodes answer, and have no seats.
func (c *Client) reseat(heights []int64) {
	answering := len(slices.DeleteFunc(slices.Clone(heights), func(height int64) bool { return height < 0 }))
	if answering >= c.working() && c.count(func(int) bool { return true }) < c.working() {
		ctx, cancel := context.WithTimeout(c.life, patience)
		defer cancel()
		_, _ = c.Seats(ctx) // The next comparison tries again.
	}
}

// moves reports whether a link has been moving since it had counted so many bytes. What is on its way to the node
// shows only by receipts, which are worth waiting for: a move would send it all again.
func (c *Client) moves(link *rpc.Client, since int64) bool {
	for began := time.Now(); mux.Earned(link.Mux.Moved()-since) < patience; {
		if !c.uploading.Load() || time.Since(began) > receiptWait || !wake.Sleep(c.life, lastRetry) {
			return c.heard.Load()
		}
	}
	return true
}

// probe returns each node's height, or -1 for one that does not answer in time.
func (c *Client) probe(ctx context.Context, enough int) (heights []int64) {
	for _, info := range poll(ctx, c, enough, service.Info, &ledgerv1.InfoRequest{}) {
		if info == nil {
			heights = append(heights, -1)
		} else {
			heights = append(heights, signed(info.Height))
		}
	}
	return heights
}

// SurveyAll returns the brief survey of each seat that answers in time. What Witnesses of them say, a sound one says.
func (c *Client) SurveyAll(ctx context.Context) (surveys []*ledgerv1.SurveyResponse) {
	ask := func(node service, ctx context.Context, request *ledgerv1.SurveyRequest) (*ledgerv1.SurveyResponse, error) {
		return briefOnly(node.Survey(ctx, request))
	}
	if !inLast(reseatEvery, &c.seated) || c.count(func(int) bool { return true }) < c.working() {
		if _, err := c.Seats(ctx); err != nil {
			return nil
		}
		c.seated.Store(new(time.Now()))
	}
	byName := map[string]*ledgerv1.SurveyResponse{}
	for node, survey := range poll(ctx, c, c.working(), ask, &ledgerv1.SurveyRequest{Brief: true}) {
		if survey != nil {
			byName[c.nodes[node].Name] = survey
		}
	}
	for _, name := range c.trust.Set().Distinct(slices.Sorted(maps.Keys(byName))...) {
		surveys = append(surveys, byName[name])
	}
	return surveys
}

// briefOnly keeps nothing that is much larger in memory than it was on the link.
func briefOnly(response *ledgerv1.SurveyResponse, err error) (*ledgerv1.SurveyResponse, error) {
	if err != nil {
		return nil, err
	}
	brief := response.GetBrief()
	if len(brief.GetHeadAgesMs()) > len(brief.GetHeads()) {
		return nil, errors.New("the survey has more ages than heads")
	}
	return &ledgerv1.SurveyResponse{Brief: brief, Height: response.GetHeight()}, nil
}

// poll returns each node's answer, or nil. Once enough seats have answered, the rest have only as long again.
func poll[Request, Response any](ctx context.Context, c *Client, enough int,
	method func(service, context.Context, Request) (*Response, error), request Request,
) []*Response {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	responses, began := make([]*Response, len(c.nodes)), time.Now()
	var mu sync.Mutex
	var asking sync.WaitGroup
	stragglers := time.AfterFunc(patience, cancel)
	defer stragglers.Stop()
	hurry := sync.OnceFunc(func() { stragglers.Reset(time.Since(began) + straggle) })
	for i, n := range c.nodes {
		asking.Go(func() {
			done := n.link.Mux.Await(0)
			response, err := method(n.service, ctx, request)
			if done(err == nil); err != nil {
				return
			}
			c.meet(ctx, i)
			mu.Lock()
			defer mu.Unlock()
			responses[i] = response
			if c.count(func(node int) bool { return responses[node] != nil }) >= enough && enough < len(c.nodes) {
				hurry()
			}
		})
	}
	asking.Wait()
	return responses
}

func signed(height uint64) int64 { return int64(min(height, 1<<62)) }

// believed is the greatest of the nodes' figures that a sound validator is sure to have reached, so liars
// cannot draw clients by claiming to be ahead.
func (c *Client) believed(figures []int64) int64 {
	byName := map[string]int64{}
	for node, figure := range figures {
		if other, listed := byName[c.nodes[node].Name]; !listed || figure > other {
			byName[c.nodes[node].Name] = figure
		}
	}
	if reached, known := c.trust.Set().Reached(byName); known {
		return reached
	}
	return min(0, slices.Min(figures))
}

// choose returns the node to use.
func (c *Client) choose(current int, heights []int64) int {
	bar := max(0, c.believed(heights)-maxLagBlocks)
	for step := range heights {
		if index := (current + step) % len(heights); heights[index] >= bar {
			return index
		}
	}
	return current
}
