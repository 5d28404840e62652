package host

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/member"
)

const (
	// A disk is filling once it has under so many times its reserve free.
	fillingReserves = 4
	// firstRootNotice is how early the end of a trust root is told, while nothing has ever come from its peer.
	firstRootNotice = 72 * time.Hour
)

// SetTrouble tells admins of a trouble that the engine knows of, until it is given nil.
func (h *Host) SetTrouble(report *ledgerv1.TroubleReport) { h.engineTrouble.Store(report) }

// troubles is what this node knows to have stopped calls, or soon to. Doctor and the metrics both show this one list.
func (h *Host) troubles(r reading, routes []*ferryv1.RouteStatus) (reports []*ledgerv1.TroubleReport) {
	add := func(kind ledgerv1.Trouble, peer, detail string) {
		if kind != ledgerv1.Trouble_TROUBLE_UNSPECIFIED {
			reports = append(reports, &ledgerv1.TroubleReport{Kind: kind, Peer: peer, Detail: detail})
		}
	}
	for _, noted := range []*ledgerv1.TroubleReport{h.engineTrouble.Load(), h.retiredLeft.Load()} {
		add(noted.GetKind(), "", noted.GetDetail())
	}
	if h.config.Bottlenecks != nil {
		reports = append(reports, h.config.Bottlenecks()...)
	}
	if h.config.Disk != nil {
		free, reserve := h.config.Disk.Space()
		add(diskTrouble(free, reserve), "",
			fmt.Sprintf("%d MiB are free, and below %d its blocks refuse new calls", free>>20, reserve>>20))
	}
	if plan := r.roles.registry.Upgrade; plan != nil {
		if lacking := h.build(r.roles.registry).Lacks(plan.Versions); !lacking.Empty() {
			add(ledgerv1.Trouble_TROUBLE_OUTDATED_NODE, "",
				fmt.Sprintf("it will stop at the upgrade in block %d, since it lacks %v", plan.Height, lacking))
		}
	}
	for _, route := range routes {
		receiver, _, _ := r.Receiver(route.Peer)
		lastMs, expires := h.config.Verifiers.ExpiresMs(receiver.Root)
		record := r.roles.registry.Member(route.Peer)
		if retired := record != nil && record.Standing == member.Retired; expires && !retired {
			last := time.UnixMilli(lastMs).UTC()
			add(rootTrouble(time.Now(), last, route.ReceivedUnixMs), route.Peer,
				fmt.Sprintf("it takes no delivery from %s after %s", route.Peer, last.Format(time.RFC3339)))
		}
	}
	return append(reports, h.history.Troubles()...)
}

func diskTrouble(free, reserve int64) ledgerv1.Trouble {
	switch {
	case free < reserve:
		return ledgerv1.Trouble_TROUBLE_FULL_DISK
	case free < fillingReserves*reserve:
		return ledgerv1.Trouble_TROUBLE_FILLING_DISK
	}
	return ledgerv1.Trouble_TROUBLE_UNSPECIFIED
}

// rootTrouble needs no knowledge of a root's period. A peer renews its root after a third of that (R22), so a healthy
// route is never quiet for as long as its root has left.
func rootTrouble(now, last time.Time, receivedMs int64) ledgerv1.Trouble {
	quiet := firstRootNotice
	if receivedMs != 0 {
		quiet = now.Sub(time.UnixMilli(receivedMs))
	}
	switch left := last.Sub(now); {
	case left < 0:
		return ledgerv1.Trouble_TROUBLE_EXPIRED_TRUST_ROOT
	case left < quiet:
		return ledgerv1.Trouble_TROUBLE_EXPIRING_TRUST_ROOT
	}
	return ledgerv1.Trouble_TROUBLE_UNSPECIFIED
}

func collectTroubles(reports []*ledgerv1.TroubleReport, emit emitter) {
	counts := map[ledgerv1.Trouble]float64{}
	for _, report := range reports {
		counts[report.Kind]++
	}
	for _, number := range slices.Sorted(maps.Keys(ledgerv1.Trouble_name))[1:] {
		kind := ledgerv1.Trouble(number)
		emit("troubles", "What this node knows to have stopped calls, or soon to.", counts[kind],
			prometheus.Labels{"kind": strings.ToLower(strings.TrimPrefix(kind.String(), "TROUBLE_"))})
	}
}
