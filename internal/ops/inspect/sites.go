package inspect

import (
	"fmt"
	"maps"
	"slices"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// crowdedSites reports each site of a member's own ledger whose loss alone would halt it. It waits until all validators
// sign, since only then does it know which nodes are spares.
func crowdedSites(l *Ledger, planned *netfile.Ledger) (found []Finding) {
	seen := l.Validators
	// A ledger that bears no failure at all was not meant to bear this one, unless it names its sites.
	bearable := int(seen.Total) - quorum.Threshold(int(seen.Total))
	if !l.Own || seen.Signing < seen.Total || bearable == 0 && len(planned.Sites) == 0 {
		return nil
	}
	bySite := map[string][]string{}
	for _, node := range planned.Nodes {
		if site := planned.SiteOf(node); site != "" && !slices.Contains(seen.Idle, node.Name) {
			bySite[site] = append(bySite[site], node.Name)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		if held := bySite[site]; len(held) > bearable {
			found = append(found, crowdedSite(l, planned, site, held, bearable))
		}
	}
	return found
}

func crowdedSite(l *Ledger, planned *netfile.Ledger, site string, held []string, bearable int) Finding {
	f := ledgerFinding(LostRedundancy, l,
		fmt.Sprintf("losing the site %s would halt it: %d of its %d validators are there, and it can spare %d: %q",
			site, len(held), l.Validators.Total, bearable, held),
		"spread the validators over four sites or more, each with under a third of them, "+
			"as docs/operate/deployment.md shows")
	if len(held) == int(l.Validators.Total) && !planned.OffSite {
		f.Next += "; until then, that loss also destroys confirmed calls, unless the ledger has off-site blocks"
	}
	if f.Subject += " at " + site; len(planned.Sites) == 0 {
		f.Next += "; each host counts as a site until the ledger's `sites` says otherwise"
	}
	return f
}
