package offer

import (
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
)

const (
	// maxRecords bounds the pairs that all streams know of. Each stream has its own record of each of its service's.
	maxRecords = 1 << 21
	// A stream may have fewRecords whatever the others have.
	fewRecords = 16
	// recordsRetry is the pause advised to a stream that has no room for them.
	recordsRetry = 5 * time.Second
)

// records counts them. The zero value is ready.
type records struct {
	mu        sync.Mutex
	all       int
	byService map[string]int
}

// add reports whether a stream may have more, when it had some. It may unless the service's other streams have more
// than is free, so a worker's only stream always may.
func (r *records) add(service string, had, more int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byService == nil {
		r.byService = map[string]int{}
	}
	others, free := r.byService[service]-had, max(maxRecords-r.all+had, 0)
	r.all += more
	if r.byService[service] += more; r.byService[service] == 0 {
		delete(r.byService, service)
	}
	return more <= 0 || had+more <= fewRecords || others <= free
}

// countRecords returns the error that ends a stream with too many. It needs the lock.
func (s *stream) countRecords() error {
	had := s.recorded
	if s.recorded = len(s.pairs) + len(s.idle); s.recorded == had || s.records.add(s.service, had, s.recorded-had) {
		return nil
	}
	return cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, recordsRetry,
		"too many streams of service "+s.service+" follow its waiting pairs at this gateway"))
}
