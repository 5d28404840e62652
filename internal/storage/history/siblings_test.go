package history

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

// slowLink returns an address that passes on another's answers at about 50 KB a second.
func slowLink(t *testing.T, behind string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var passing sync.WaitGroup
	t.Cleanup(func() { _ = listener.Close(); passing.Wait() })
	passing.Go(func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", behind)
			if err != nil {
				_ = near.Close()
				continue
			}
			passing.Go(func() { defer far.Close(); _, _ = io.Copy(far, near) })
			passing.Go(func() {
				defer near.Close()
				for buffer := make([]byte, 1<<10); ; time.Sleep(20 * time.Millisecond) {
					count, err := far.Read(buffer)
					if _, failed := near.Write(buffer[:count]); err != nil || failed != nil {
						return
					}
				}
			})
		}
	})
	return listener.Addr().String()
}

// startHurried starts a node that soon tires of its siblings' turn.
func (g *group) startHurried(rank int, d *disk) {
	config := g.config(rank)
	config.copyTurn = 100 * time.Millisecond
	start(g.t, config, d)
}

func TestACopyThatOutlastsTheSiblingsTurnIsNotThrownAway(t *testing.T) {
	t.Parallel()
	const heavy = 7
	g := newGroup(t, 2, "")
	g.blocks[heavy].Logs = make([]byte, 100<<10)
	chain(g.blocks)
	g.list(1)
	g.start(0, g.disk())
	g.nodes[0].Address = slowLink(t, g.nodes[0].Address)
	ruined := g.disk().damage(heavy, heavy)
	g.startHurried(1, ruined)
	until(t, "the disk is mended", ruined.isWhole)
}

func TestASiblingThatDawdlesKeepsNoSearchFromTheArchive(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 2, t.TempDir())
	g.list(1)
	dawdling := g.disk()
	dawdling.dawdles = true
	g.start(0, dawdling).awaitTended(t)
	ruined := g.disk().damage(7, 7)
	g.startHurried(1, ruined)
	until(t, "the disk is mended", ruined.isWhole)
}
