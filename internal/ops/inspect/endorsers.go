package inspect

import (
	"fmt"
	"slices"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// noteEndorsers reports a ledger that can no longer admit a newcomer by itself, though its admin chose that it should.
func (r *reading) noteEndorsers() {
	if r.registry == nil {
		return
	}
	frozen := func(peer string) bool {
		return slices.ContainsFunc(r.routes.GetRoutes(), func(status *ferryv1.RouteStatus) bool {
			return status.GetPeer() == peer && whyShut(status) != ""
		})
	}
	endorsers := r.registry.Endorsers
	var unheeded []string
	for _, name := range endorsers.Members {
		if why := r.registry.Unheeded(name, frozen); why != "" {
			unheeded = append(unheeded, name+" is "+why)
		}
	}
	if len(endorsers.Members)-len(unheeded) < endorsers.Need {
		r.Troubles = append(r.Troubles, ledgerFinding(FewEndorsers, &r.Ledger,
			fmt.Sprintf("a newcomer needs %d of its %d endorsers, but %s", endorsers.Need, len(endorsers.Members),
				strings.Join(unheeded, ", and ")),
			fmt.Sprintf("name others with `ferry member accept %s`, or give it --off", r.Name)))
	}
}
