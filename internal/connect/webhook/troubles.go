package webhook

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/connect"
)

// troubles has the last failure of each pair and kind of work, until that succeeds or is no longer wanted.
type troubles struct{ failures sync.Map }

type trouble struct {
	text  string
	since time.Time
}

func (t *troubles) note(s *connect.Setback) {
	now := trouble{fmt.Sprintf("%s: %s: %s", s.Pair, s.Kind, s.Last), time.Now()}
	if before, found := t.failures.Load(s.Pair + s.Kind); found {
		now.since = before.(trouble).since
	}
	t.failures.Store(s.Pair+s.Kind, now)
}

func (t *troubles) clear(s *connect.Setback) { t.failures.Delete(s.Pair + s.Kind) }

// list leaves out what may be a single lost request.
func (t *troubles) list() (texts []string) {
	for _, value := range t.failures.Range {
		if failure := value.(trouble); time.Since(failure.since) > time.Second {
			texts = append(texts, failure.text)
		}
	}
	slices.Sort(texts)
	return texts
}
