package testbed

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
)

const (
	// archiveDir, beside the network file, is the archive of every ledger that has one and no bucket.
	archiveDir = "archive"
	// roomForBuckets is the free memory from which off-site blocks are kept there, and not on the nodes' disk.
	roomForBuckets = 8 << 30
)

func archivePath(layout netfile.Layout) string {
	return filepath.Join(filepath.Dir(layout.File), archiveDir)
}

// hasBucket reports whether the testbed serves a ledger's archive as a bucket with versions, so that it lets go of
// blocks.
func hasBucket(l scenario.Ledger, hosts Hosts) bool {
	return isFenced(l, hosts) || l.Archive && l.Engine == netfile.Comet && len(hosts.Names) == 0
}

// isFenced reports whether a ledger has off-site blocks. Off loopback, no CometBFT ledger runs without them.
func isFenced(l scenario.Ledger, hosts Hosts) bool {
	offLoopback := slices.ContainsFunc(hosts.Names, func(host string) bool { return !netfile.IsLoopback(host) })
	return l.ArchiveMS != nil || l.Engine == netfile.Comet && offLoopback
}

// planBuckets keeps a port free on each host, and returns what gives the ledgers their buckets.
func planBuckets(plan *scenario.Plan, hosts Hosts, placed placement, wanted *netfile.Plan) func(*netfile.Network) {
	if !slices.ContainsFunc(plan.Ledgers, func(l scenario.Ledger) bool { return hasBucket(l, hosts) }) {
		return func(*netfile.Network) {}
	}
	port := strconv.Itoa(hosts.BasePort)
	if hosts.BasePort != 0 {
		wanted.BasePort++
	} else {
		wanted.Ledgers[0].GatewayCount++ // It is planned only for its port.
	}
	return func(network *netfile.Network) {
		if gateways := &network.Ledgers[0].Gateways; hosts.BasePort == 0 {
			_, port, _ = net.SplitHostPort((*gateways)[len(*gateways)-1].Address)
			*gateways = (*gateways)[:len(*gateways)-1]
		}
		for number, planned := range plan.Ledgers {
			if l := &network.Ledgers[number]; hasBucket(planned, hosts) {
				host, _, _ := net.SplitHostPort(l.Nodes[0].Address)
				host = cmp.Or(placed.buckets[number], host)
				l.Archive, l.ArchiveVersioned = buckettest.URLAt(net.JoinHostPort(host, port)), planned.Archive
				if l.OffSite = isFenced(planned, hosts); l.OffSite {
					l.Archive += "/" + planned.Group.Name
				}
			}
		}
	}
}

// bucket is the server of some ledgers' archives. It stands for a provider, so no fault takes it.
type bucket struct {
	member
	address string
	// folders have those ledgers' histories.
	folders []string
	// counted is its last answer, and is guarded by the member's lock.
	counted Uploads
}

func (t *Testbed) addBuckets(host string) {
	t.bucketDir = archivePath(t.Layout)
	for number, l := range t.Network.Ledgers {
		url, _ := l.ArchiveURL()
		if url == nil {
			continue
		}
		if buckettest.UseCredentials(); host != "" && url.Hostname() != host {
			continue
		}
		i := slices.IndexFunc(t.buckets, func(b *bucket) bool { return b.address == url.Host })
		if i < 0 {
			i, t.buckets = len(t.buckets), append(t.buckets, &bucket{address: url.Host})
		}
		prefix := ""
		if l.OffSite {
			prefix = t.Plan.Ledgers[number].Group.Name
		}
		t.buckets[i].folders = append(t.buckets[i].folders, path.Join(prefix, l.Name))
	}
}

// StartBuckets starts the servers of this machine's buckets. It comes after UseMemory and before Up.
func (t *Testbed) StartBuckets(ctx context.Context) error {
	var delays []string
	for _, g := range t.Plan.Groups {
		if g.ArchiveMS != nil {
			delays = append(delays, fmt.Sprintf("--delay=%s=%g:%g", g.Name, g.ArchiveMS[0], g.ArchiveMS[1]))
		}
	}
	if delays != nil && freeBytes(t.memory) >= roomForBuckets {
		t.bucketDir = filepath.Join(t.memory, archiveDir)
	}
	for i, b := range t.buckets {
		if err := os.MkdirAll(t.bucketDir, 0o700); err != nil {
			return err
		}
		name := fmt.Sprint("bucket-", i)
		if err := t.storing.StartAll(ctx, []launch.Spec{{
			Name: name, Log: t.Layout.Log(name),
			Args: append([]string{"bench", "bucket", t.bucketDir, b.address, fmt.Sprint("--mb-s=", t.Plan.BucketMBs)},
				delays...),
		}}); err != nil {
			return err
		}
		if err := b.attach(t.storing.Process(name).Pid()); err != nil {
			return err
		}
	}
	return nil
}

// freeBytes is 0 for a directory that cannot be examined.
func freeBytes(dir string) uint64 {
	var stat syscall.Statfs_t
	_ = syscall.Statfs(dir, &stat)
	return stat.Bavail * uint64(stat.Bsize)
}
