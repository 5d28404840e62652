package broker

import "tidewater.example/ferry/internal/wire/registry"

// PlansUpgrade reports whether a transaction asks for other versions. Unlike MayAccept, it is the same on every build.
func PlansUpgrade(tx *Tx) bool {
	for _, body := range tx.AdminChanges() {
		if change, _, _ := registry.DecodeChange(body); change.Upgrade != nil {
			return true
		}
	}
	return false
}
