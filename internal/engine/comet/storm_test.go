package comet_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet"
)

var storms = flag.Uint64("storms", 2, "how many seeds TestThreeNodesFinishWhateverAStormLeft runs")

// A storm loses and reorders messages until the nodes are in different rounds with different locks. Then one
// node stays down, and others lose power, so the three that are left need every vote that they can cast.
func TestThreeNodesFinishWhateverAStormLeft(t *testing.T) {
	t.Parallel()
	for seed := range *storms {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			idle := random.IntN(2) == 0
			s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) { cfg.EmptyBlocks = !idle })
			s.settle()
			for range 3 {
				order, call := random.Perm(4), s.nextCall()
				s.storm(rand.New(rand.NewPCG(random.Uint64(), 0)), func() {
					s.submitAs(s.gatewayKey(), order[1], call)
				})
				stopped := order[:1+random.IntN(4)]
				var stopping sync.WaitGroup
				for _, node := range stopped {
					stopping.Go(func() { s.stop(node) })
				}
				stopping.Wait()
				s.heal()
				for _, node := range stopped[1:] {
					comet.LoseUnsyncedLog(s.data(node), s.lastSigned(node))
				}
				s.start(stopped[1:]...)
				s.resend(order[2], call)
				if random.IntN(2) == 0 {
					s.wipe(order[0])
				}
				s.start(order[0])
				s.audit(order[0], s.save(order[0]))
			}
		})
	}
}

// storm returns with every link cut, at a random point among the votes that follow its start.
func (s *switchboard) storm(random *rand.Rand, started func()) {
	left, lost := 20+random.IntN(200), 0.2+0.5*random.Float64()
	late := map[[2]int][][]byte{}
	s.follow(func(p *comet.Packet) (arriving [][]byte) {
		link := [2]int{p.From, p.To}
		if p.Kind() == "prevote" || p.Kind() == "precommit" {
			left--
		}
		switch draw := random.Float64(); {
		case p.Lane == 1 || slices.Contains([]string{"ping", "report"}, p.Kind()):
			return [][]byte{p.Raw}
		case left <= 0 || draw < lost*3/4:
		case draw < lost:
			late[link] = append(late[link], p.Raw)
		default:
			arriving, late[link] = append([][]byte{p.Raw}, late[link]...), nil
		}
		return arriving
	})
	started()
	// An idle ledger may decide the block, and vote no more.
	began := time.Now()
	s.await("the storm ends", func() bool { return left <= 0 || time.Since(began) > 2*time.Second })
}
