package process

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// traceLife bounds what nodes that are gone leave behind. A node that is idle for so long only has to ask a peer.
const traceLife = 7 * 24 * time.Hour

// traceOf returns the path of the trace of a node's watermark, or "" if this user has no place of their own in memory.
func traceOf(p *process) string {
	dir := filepath.Join(cmp.Or(os.Getenv("FERRY_MEMORY"), "/dev/shm"), fmt.Sprint("ferry-", os.Geteuid()))
	_ = os.Mkdir(dir, 0o700) // It is usually there already.
	if owner := ownerOf(os.Lstat(dir)); owner == nil || int(owner.Uid) != os.Geteuid() {
		return ""
	}
	return traceIn(dir, p.Key.String(), p.Ledger.GenesisUnixMS)
}

// traceIn also removes the traces that are stale, or are of an earlier ledger with the same key.
func traceIn(dir, key string, genesisMs int64) string {
	own := fmt.Sprint(key, "-", genesisMs)
	traces, _ := os.ReadDir(dir) // Whatever stays does no harm.
	for _, trace := range traces {
		info, err := trace.Info()
		stale := err == nil && time.Since(info.ModTime()) > traceLife
		if name := trace.Name(); !strings.HasPrefix(name+"@", own+"@") && (stale || strings.HasPrefix(name, key+"-")) {
			_ = os.Remove(filepath.Join(dir, name))
		}
	}
	return filepath.Join(dir, own)
}
