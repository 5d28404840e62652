package skip

import (
	"slices"

	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Approvers lists the admins that have given this order, by their copies among others, and reports whether they are
// enough. A stuck ledger cannot collect approvals, so each admin signs a copy (G1).
func (o Order) Approvers(target txn.Target, r *registry.Registry, others []Order) ([]registry.NamedKey, bool) {
	return r.Approvers(func(admin registry.Key) bool {
		return slices.ContainsFunc(others, func(other Order) bool {
			return other.Height == o.Height && other.Call == o.Call && other.SignedBy(target, admin)
		})
	})
}
