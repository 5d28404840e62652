package process

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// traceLife bounds what nodes that are gone leave behind. A node that is idle for so long only has to ask a peer.
const traceLife = 7 * 24 * time.Hour

// tracesAged is about how many traces' ages a start looks at. A machine that runs many networks has thousands.
const tracesAged = 64

// traceOf returns the path of the trace of a node's watermark, or "" if this user has no place of their own in memory.
func traceOf(p *process) string {
	dir := memoryOf("", os.Geteuid())
	if dir == "" {
		return ""
	}
	return traceIn(dir, p.tracedAs(), p.Ledger.GenesisUnixMS)
}

// tracesOf is traceOf for an operator's command. Under sudo the node may run as the owner of its state.
func tracesOf(p *process) (traces []string) {
	users := []int{os.Geteuid()}
	if owner := ownerOf(os.Stat(p.Layout.NodeState(p.Name))); owner != nil && owner.Uid != 0 && users[0] == 0 {
		users = append(users, int(owner.Uid))
	}
	for _, user := range users {
		if dir := memoryOf("", user); dir != "" {
			traces = append(traces, filepath.Join(dir, traceName(p.tracedAs(), p.Ledger.GenesisUnixMS)))
		}
	}
	return traces
}

// tracedAs tells a rehearsal's node from the real one, which has its key.
func (p *process) tracedAs() string {
	if p.isRehearsal() {
		return "rehearsal." + p.Key.String()
	}
	return p.Key.String()
}

// memoryOf returns a user's own directory in memory, or "". The root may be "" for this process's.
func memoryOf(root string, user int) string {
	dir := filepath.Join(cmp.Or(root, os.Getenv("FERRY_MEMORY"), "/dev/shm"), fmt.Sprint("ferry-", user))
	if os.Mkdir(dir, 0o700) == nil {
		_ = os.Lchown(dir, user, -1) // A failure shows below.
	}
	info, err := os.Lstat(dir)
	if owner := ownerOf(info, err); owner == nil || int(owner.Uid) != user || !info.IsDir() {
		return ""
	}
	return dir
}

func traceName(key string, genesisMs int64) string { return fmt.Sprint(key, "-", genesisMs) }

// traceIn also removes the traces that are stale, or are of an earlier ledger with the same key.
func traceIn(dir, key string, genesisMs int64) string {
	own := traceName(key, genesisMs)
	traces, _ := os.ReadDir(dir) // Whatever stays does no harm.
	for _, trace := range traces {
		stale := false
		if rand.N(len(traces)) < tracesAged {
			info, err := trace.Info()
			stale = err == nil && time.Since(info.ModTime()) > traceLife
		}
		if name := trace.Name(); !strings.HasPrefix(name+"@", own+"@") && (stale || strings.HasPrefix(name, key+"-")) {
			_ = os.Remove(filepath.Join(dir, name))
		}
	}
	return filepath.Join(dir, own)
}
