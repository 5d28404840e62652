package record

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/app"
)

// Source reads one ledger's finalized blocks and state, as one of its members. *ledger.Client is one.
type Source interface {
	Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error)
	Follow(context.Context, *ledgerv1.FollowRequest, func(*ledgerv1.FollowResponse) error) error
	Pairs(context.Context, *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error)
	Query(context.Context, *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error)
	Routes(context.Context, *ledgerv1.RoutesRequest) (*ledgerv1.RoutesResponse, error)
	Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error)
}

// pairsPerRead is within the number of items that a ledger answers in one request.
const pairsPerRead = 1000

// Collect reads each named ledger's whole history and its state, once the clients have stopped
// listening. The ledgers may go on working meanwhile. It keeps what concerns the record's pairs.
func (r *Record) Collect(ctx context.Context, sources map[string]Source) error {
	c := r.NewCollector(sources)
	for _, phase := range c.Phases() {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	r.SetLedgers(c.Ledgers)
	return nil
}

// A Collector does one machine's share of Collect. It reduces payloads to their sums, so they need not travel.
type Collector struct {
	Ledgers []*Ledger
	record  *Record
	sources map[string]Source
}

// NewCollector prepares to read the named ledgers.
func (r *Record) NewCollector(sources map[string]Source) *Collector {
	c := &Collector{record: r, sources: sources}
	for name := range sources {
		c.Ledgers = append(c.Ledgers, &Ledger{Name: name})
	}
	return c
}

// Phases lists the collector's steps. One that fails may be tried again. Every machine must end a step before any
// begins the next: see Ledger.Horizon.
func (c *Collector) Phases() []func(context.Context) error {
	return []func(context.Context) error{c.onEach(c.record.readToHorizon), c.onEach(c.record.readRest)}
}

func (c *Collector) onEach(read func(context.Context, *Ledger, Source) error) func(context.Context) error {
	return func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, ledger := range c.Ledgers {
			group.Go(func() error {
				if err := read(ctx, ledger, c.sources[ledger.Name]); err != nil {
					return fmt.Errorf("collect ledger %s: %w", ledger.Name, err)
				}
				return nil
			})
		}
		return group.Wait()
	}
}

// SetLedgers takes what all collectors read, once the record has every client. It drops other runs' calls on pairs
// that this one did not use.
func (r *Record) SetLedgers(ledgers []*Ledger) {
	r.Ledgers = slices.SortedFunc(slices.Values(ledgers), func(a, b *Ledger) int { return cmp.Compare(a.Name, b.Name) })
	for _, ledger := range ledgers {
		ledger.Runs = slices.DeleteFunc(ledger.Runs, func(run Run) bool {
			return run.Pair == NoPair && r.Client(run.ID) == nil
		})
	}
}

func (r *Record) readToHorizon(ctx context.Context, ledger *Ledger, source Source) error {
	if err := r.readBlocks(ctx, ledger, source); err != nil {
		return err
	}
	ledger.Horizon = uint32(len(ledger.Blocks))
	return nil
}

func (r *Record) readRest(ctx context.Context, ledger *Ledger, source Source) error {
	ledger.Ends = r.endsInUse(ledger)
	for ends := range slices.Chunk(ledger.Ends, pairsPerRead) {
		if err := r.readCounters(ctx, ends, source); err != nil {
			return err
		}
		if err := r.readAccounts(ctx, ends, source); err != nil {
			return err
		}
	}
	routes, err := source.Routes(ctx, &ledgerv1.RoutesRequest{})
	if err != nil {
		return err
	}
	ledger.Frozen = map[string]string{}
	for _, route := range routes.GetRoutes() {
		if route.GetFrozen() != "" {
			ledger.Frozen[route.GetPeer()] = route.GetFrozen()
		}
	}
	if err := readRules(ctx, ledger, source); err != nil {
		return err
	}
	return r.readBlocks(ctx, ledger, source)
}

// readBlocks extends the ledger's history to the last block that is final now.
func (r *Record) readBlocks(ctx context.Context, ledger *Ledger, source Source) error {
	info, err := source.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return err
	}
	ledger.Deliveries, ledger.DuplicateDeliveries, ledger.InvalidDeliveries = info.GetDeliveries(),
		info.GetDuplicateDeliveries(), info.GetInvalidDeliveries()
	from := uint64(len(ledger.Blocks)) + 1
	if info.GetHeight() < from {
		return nil
	}
	request := &ledgerv1.FollowRequest{From: from, To: info.GetHeight(), Sections: []ledgerv1.Section{
		ledgerv1.Section_SECTION_OUTCOMES, ledgerv1.Section_SECTION_VERDICTS, ledgerv1.Section_SECTION_LOGS,
		ledgerv1.Section_SECTION_OFFERS, ledgerv1.Section_SECTION_NOTICES,
	}}
	return source.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
		return r.addBlock(ledger, response.GetBlock())
	})
}

// endsInUse lists the ends on the ledger that its history mentions, those of one service together.
func (r *Record) endsInUse(ledger *Ledger) []End {
	sources, destinations := make([]bool, len(r.Pairs)), make([]bool, len(r.Pairs))
	for _, run := range ledger.Runs {
		if run.Kind == app.Sent && run.Pair != NoPair {
			sources[run.Pair] = true
		}
	}
	for _, verdict := range ledger.Verdicts {
		destinations[verdict.Pair] = true
	}
	var ends []End
	for pair := range r.Pairs {
		if sources[pair] {
			ends = append(ends, End{Pair: uint32(pair), Source: true})
		}
		if destinations[pair] {
			ends = append(ends, End{Pair: uint32(pair)})
		}
	}
	slices.SortStableFunc(ends, func(a, b End) int { return int(r.service(a)) - int(r.service(b)) })
	return ends
}

func (r *Record) service(end End) uint32 {
	if end.Source {
		return r.Pairs[end.Pair].From
	}
	return r.Pairs[end.Pair].To
}

func (r *Record) readCounters(ctx context.Context, ends []End, source Source) error {
	request := &ledgerv1.PairsRequest{}
	for _, end := range ends {
		pair := r.Pair(end.Pair)
		request.Pairs = append(request.Pairs,
			&ferryv1.Pair{From: pair.From.String(), To: pair.To.String(), Lane: uint32(pair.Lane)})
	}
	response, err := source.Pairs(ctx, request)
	if err != nil {
		return err
	}
	if len(response.GetPairs()) != len(ends) {
		return fmt.Errorf("asked for %d pairs and got %d", len(ends), len(response.GetPairs()))
	}
	for i, status := range response.GetPairs() {
		end := &ends[i]
		end.Outbound, end.Callback, end.Inbound, end.Rollback = status.GetOutbound(), status.GetCallback(),
			status.GetInbound(), status.GetRollback()
		end.CountersHeight = uint32(response.GetHeight())
	}
	return nil
}

func (r *Record) readAccounts(ctx context.Context, ends []End, source Source) error {
	for len(ends) > 0 {
		service := r.service(ends[0])
		request := &ledgerv1.QueryRequest{Service: r.Services[service].Service}
		for _, end := range ends {
			if r.service(end) != service {
				break
			}
			request.Inputs = append(request.Inputs, app.AppendQuery(nil, app.TagOf(r.Pair(end.Pair)), end.Source))
		}
		if slices.Contains(r.Served, r.Services[service]) {
			ends = ends[len(request.Inputs):]
			continue
		}
		response, err := source.Query(ctx, request)
		if err != nil {
			return err
		}
		if len(response.GetOutputs()) != len(request.Inputs) {
			return fmt.Errorf("asked for %d accounts and got %d", len(request.Inputs), len(response.GetOutputs()))
		}
		for i, output := range response.GetOutputs() {
			if ends[i].Account, err = app.ParseAccount(output); err != nil {
				return fmt.Errorf("service %s: %w", request.Service, err)
			}
			ends[i].AccountHeight = uint32(response.GetHeight())
		}
		ends = ends[len(request.Inputs):]
	}
	return nil
}
