package testbed

import (
	"cmp"
	"fmt"
	"slices"

	"tidewater.example/ferry/harness/scenario"
)

// placement is where a network's processes run.
type placement struct {
	// turns lists the hosts in the order that the ledgers' nodes and then the relays take them.
	turns []string
	// buckets has the host of each ledger's bucket that is not on its first node's, by the ledger's number.
	buckets map[int]string
}

// place gives each ledger that is at one site the hosts there that have the least to do, and its bucket the next.
// The hosts for buckets go to the first such ledgers at their sites. Other nodes and the relays are dealt in turn.
func (h Hosts) place(plan *scenario.Plan) (placement, error) {
	oneSite := slices.ContainsFunc(plan.Groups, func(g scenario.Group) bool { return g.OneSite })
	if len(h.Names) == 0 || !oneSite && len(h.ForBuckets) == 0 {
		return placement{turns: h.Names}, nil
	}
	placed, work, weights := placement{buckets: map[int]string{}}, map[string]float64{}, weigh(plan)
	sites, spare, dealt, whole := h.bySite(), slices.Clone(h.ForBuckets), 0, 0
	deal := func(count int) {
		for range count {
			placed.turns, dealt = append(placed.turns, h.Names[dealt%len(h.Names)]), dealt+1
		}
	}
	for number, l := range plan.Ledgers {
		nodes := l.Validators
		if l.Engine == scenario.EngineSim {
			nodes = 1
		}
		if !l.OneSite {
			deal(nodes)
			continue
		}
		site := slices.Clone(sites[whole%len(sites)])
		if whole++; len(site) < nodes {
			return placed, fmt.Errorf("ledger %s needs %d hosts at one site, and the site of %s has %d", l.Label,
				nodes, site[0], len(site))
		}
		slices.SortStableFunc(site, func(a, b string) int { return cmp.Compare(work[a], work[b]) })
		placed.turns = append(placed.turns, site[:nodes]...)
		// A gateway with its load costs about as much as a node, and so does a bucket.
		busy := slices.Concat(site[:nodes], site[:min(l.Gateways, nodes)])
		apart := slices.IndexFunc(spare, func(host string) bool { return h.Sites[host] == h.Sites[site[0]] })
		if hasBucket(l, h) && apart >= 0 {
			placed.buckets[number] = spare[apart]
			spare = slices.Delete(spare, apart, apart+1)
		} else if hasBucket(l, h) {
			placed.buckets[number] = site[min(nodes, len(site)-1)]
			busy = append(busy, placed.buckets[number])
		}
		for _, host := range busy {
			work[host] += weights[number]
		}
	}
	if len(spare) > 0 {
		return placed, fmt.Errorf("no bucket is left for host %s: it needs a ledger at its site with one_site and "+
			"archive_ms", spare[0])
	}
	deal(plan.MostRelays())
	return placed, nil
}

func (h Hosts) bySite() (sites [][]string) {
	for _, host := range h.Names {
		i := slices.IndexFunc(sites, func(site []string) bool { return h.Sites[site[0]] == h.Sites[host] })
		if i < 0 {
			i, sites = len(sites), append(sites, nil)
		}
		sites[i] = append(sites[i], host)
	}
	return sites
}

// weigh guesses what a node of each ledger costs: its share of the calls, and for its blocks the average share.
func weigh(plan *scenario.Plan) []float64 {
	weights := slices.Repeat([]float64{2 / float64(len(plan.Ledgers))}, len(plan.Ledgers))
	for i, flow := range plan.ClassFlows {
		share := plan.Classes[i].Share / float64(len(flow.Routes))
		for _, route := range flow.Routes {
			weights[route.From] += share
			weights[route.To] += share
		}
	}
	return weights
}
