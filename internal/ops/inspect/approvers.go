package inspect

import (
	"fmt"

	"tidewater.example/ferry/internal/wire/registry"
)

// noteApprovers reports a ledger whose peers would take a record that its present admins have not approved.
func (r *reading) noteApprovers() {
	if r.registry == nil || r.registry.Versions.Rules < registry.GuardedRules || r.registry.NamesItsAdmins(r.Name) {
		return
	}
	next := fmt.Sprintf("run `ferry member publish %s` where the record key is", r.Name)
	if need := r.registry.Succession(r.Name).Present().Need; need > r.registry.Need() {
		next = fmt.Sprintf("finish `ferry admin key require %s %d`, which was cut short", r.Name, need)
	}
	r.Troubles = append(r.Troubles, ledgerFinding(UnnamedAdmins, &r.Ledger,
		"its record does not name its present admins, so peers do not ask for their approval", next))
}
