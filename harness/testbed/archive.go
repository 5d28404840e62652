package testbed

import (
	"path/filepath"
	"slices"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

// archiveDir, beside the network file, is the archive of every ledger that has one.
const archiveDir = "archive"

func archivePath(layout netfile.Layout) string {
	return filepath.Join(filepath.Dir(layout.File), archiveDir)
}

// needsBucket reports whether the testbed serves that directory as a bucket with versions, so that replicated ledgers
// let go of blocks. Several hosts do not share it, so their nodes keep every block.
func needsBucket(plan *scenario.Plan, hosts Hosts) bool {
	sharesArchive := func(l scenario.Ledger) bool { return l.Archive && l.Engine == netfile.Comet }
	return len(hosts.Names) == 0 && slices.ContainsFunc(plan.Ledgers, sharesArchive)
}

// placeBucket gives the bucket the address of the first ledger's last gateway, which was planned only for that.
func placeBucket(network *netfile.Network) {
	gateways := network.Ledgers[0].Gateways
	last := len(gateways) - 1
	for i, l := range network.Ledgers {
		if l.Archive != "" && l.Engine == netfile.Comet {
			network.Ledgers[i].Archive = buckettest.URLAt(gateways[last].Address)
			network.Ledgers[i].ArchiveVersioned = true
		}
	}
	network.Ledgers[0].Gateways = gateways[:last]
}

func (t *Testbed) serveBucket() (err error) {
	for _, l := range t.Network.Ledgers {
		if bucket, _ := l.ArchiveURL(); bucket != nil && l.Archive == buckettest.URLAt(bucket.Host) {
			buckettest.UseCredentials()
			t.bucket, err = buckettest.Start(archivePath(t.Layout), bucket.Host)
			return err
		}
	}
	return nil
}
