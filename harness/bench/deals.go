package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// parkPatience bounds the making of a scenario's pending calls.
const parkPatience = 10 * time.Minute

// openDeals has the leader make all of a scenario's deals, since each spans many ledgers.
func (p *part) openDeals(ctx context.Context) (closeClients func(), err error) {
	var clients []*client.Client
	closeClients = func() {
		for _, c := range clients {
			c.Close()
		}
	}
	if !p.plan.Deals.Any() || !p.team.leads() {
		return closeClients, nil
	}
	for _, l := range p.plan.Ledgers {
		token, err := identity.LoadToken(p.layout.Token(l.Name, netfile.AppToken))
		if err != nil {
			return closeClients, err
		}
		c, err := client.Open(p.layout.File, l.Name, token)
		if err != nil {
			return closeClients, err
		}
		clients = append(clients, c)
	}
	p.logf("greeting, and leaving %d calls pending", p.plan.Deals.Pending)
	ctx, cancel := context.WithTimeout(ctx, parkPatience)
	defer cancel()
	p.deals = deal.NewLoad(p.plan, clients)
	if err := p.deals.Park(ctx); err != nil {
		return closeClients, fmt.Errorf("make the long calls: %w", err)
	}
	for p.deferred(ctx) != p.plan.Deals.Pending {
		if err := sleepUntil(ctx, time.Now().Add(pollEvery)); err != nil {
			return closeClients, fmt.Errorf("wait for the long calls to be pending: %w", err)
		}
	}
	return closeClients, nil
}

// deferred counts the pending calls and legs on all ledgers, or returns -1 if one cannot be read.
func (p *part) deferred(ctx context.Context) (count int) {
	for number := range p.bed.Admins {
		admin, err := p.injector.Sound(number)
		if err != nil {
			return -1
		}
		response, err := admin.Routes(ctx, &ledgerv1.RoutesRequest{})
		if err != nil {
			return -1
		}
		for _, route := range response.GetRoutes() {
			count += int(route.Deferred)
		}
	}
	return count
}

// drainDeals waits for the legs too, since some end after their deals' outcomes.
func (p *part) drainDeals(ctx context.Context) {
	for p.deals != nil && (p.deals.Open() > 0 || p.deferred(ctx) != p.plan.Deals.Pending) &&
		sleepUntil(ctx, time.Now().Add(pollEvery)) == nil {
		continue
	}
}

// judgeDeals reads every ledger's history. It returns nil if there are no deals.
func (p *part) judgeDeals(ctx context.Context) (*deal.Report, error) {
	if p.deals == nil || p.plan.Deals.RPS == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, collectPatience)
	defer cancel()
	var judge deal.Judge
	var reading errgroup.Group
	for number := range p.bed.Admins {
		admin, err := p.injector.Sound(number)
		if err != nil {
			return nil, err
		}
		request := &ledgerv1.FollowRequest{
			From: 1, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_OUTCOMES, ledgerv1.Section_SECTION_LOGS},
		}
		reading.Go(func() error {
			return patiently(ctx, func(ctx context.Context) error {
				info, err := admin.Info(ctx, &ledgerv1.InfoRequest{})
				if request.To = info.GetHeight(); err != nil || request.To < request.From {
					return err
				}
				return admin.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
					block := response.GetBlock()
					request.From = block.GetHeight() + 1
					return judge.Block(admin.Name(), block.GetLogs(), block.GetOutcomes())
				})
			})
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, fmt.Errorf("the deals cannot be checked without every ledger's history: %w", err)
	}
	return p.deals.Report(&judge), nil
}
