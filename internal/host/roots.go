package host

import (
	"path/filepath"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/host/renewals"
)

// openRenewals keeps them beside the sightings, which are the node's other notes on its peers.
func openRenewals(config Config) *renewals.Log {
	file := config.Sightings.File
	if file != "" {
		file = filepath.Join(filepath.Dir(file), "renewals.json")
	}
	log, err := renewals.Open(file)
	if err != nil {
		config.Logger.Warn("cannot read the trust roots that were last shown", "file", file, "error", err)
	}
	return log
}

// describeRoots adds the trust roots in use, and if asked, the expiring ones that those have replaced.
func (h *Host) describeRoots(r reading, request *memberv1.ExchangeRequest, response *memberv1.ExchangeResponse) {
	present := []renewals.Shown{{Ledger: h.config.Ledger, Root: r.roles.registry.Root}}
	for _, peer := range r.roles.registry.Peers {
		receiver, _, _ := r.Receiver(peer.Name)
		present = append(present, renewals.Shown{Ledger: peer.Name, Root: receiver.Root, Registered: peer.Root})
	}
	var expiring []renewals.Shown
	response.Roots = map[string][]byte{}
	for _, shown := range present {
		response.Roots[shown.Ledger] = shown.Root.Encode()
		if _, expires := h.config.Verifiers.ExpiresMs(shown.Root); expires {
			expiring = append(expiring, shown)
		}
	}
	former, err := h.renewals.Show(expiring)
	if err != nil {
		h.config.Logger.Debug("cannot keep the trust roots that were shown", "error", err)
	}
	if request.GetFormerRoots() {
		for _, shown := range former {
			response.FormerRoots = append(response.FormerRoots,
				&memberv1.FormerRoot{Ledger: shown.Ledger, Root: shown.Root.Encode()})
		}
	}
}
