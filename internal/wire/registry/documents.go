package registry

import (
	"errors"
	"fmt"
	"maps"
	"time"
)

const (
	// DefaultDocumentQuota bounds the bytes that a member keeps of one peer's documents, unless its admin says
	// otherwise.
	DefaultDocumentQuota = 64 << 30
	// AllPeers names the quota of each peer that has none of its own.
	AllPeers = "*"
	// LongestKeep bounds a service's period.
	LongestKeep = 100 * 365 * 24 * time.Hour
)

// DocumentQuota sets what a member keeps of the documents that one peer, or each of AllPeers, has sent.
type DocumentQuota struct {
	Peer  string `json:"peer"`
	Bytes uint64 `json:"bytes"`
}

// DocumentPeriod has a service's documents erased so long after their last call has ended. Zero keeps them for good.
type DocumentPeriod struct {
	Service string `json:"service"`
	KeepMs  int64  `json:"keep_ms"`
}

// DocumentQuota is that of a peer, in bytes.
func (r *Registry) DocumentQuota(peer string) uint64 {
	for _, name := range [...]string{peer, AllPeers} {
		if quota, set := r.DocumentQuotas[name]; set {
			return quota
		}
	}
	return DefaultDocumentQuota
}

func withEntry[V any](entries map[string]V, name string, value V) map[string]V {
	next := map[string]V{}
	maps.Copy(next, entries)
	next[name] = value
	return next
}

func (r *Registry) setDocumentQuota(quota DocumentQuota) error {
	if quota.Peer != AllPeers && r.Peer(quota.Peer) == nil {
		return fmt.Errorf("peer %.80q %w", quota.Peer, ErrNotRegistered)
	}
	r.DocumentQuotas = withEntry(r.DocumentQuotas, quota.Peer, quota.Bytes)
	return nil
}

func (r *Registry) setDocumentPeriod(period DocumentPeriod) error {
	if r.Service(period.Service) == nil {
		return fmt.Errorf("service %.80q %w", period.Service, ErrNotRegistered)
	}
	if period.KeepMs < 0 || period.KeepMs > LongestKeep.Milliseconds() {
		return errors.New("documents are kept for at most 100 years, or else for good")
	}
	if r.KeepDocumentsMs = withEntry(r.KeepDocumentsMs, period.Service, period.KeepMs); period.KeepMs == 0 {
		delete(r.KeepDocumentsMs, period.Service)
	}
	return nil
}
