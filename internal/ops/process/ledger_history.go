package process

import (
	"fmt"
	"path/filepath"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/history"
)

// historyOf says where a node keeps its index, and opens its ledger's archive if there is one.
func historyOf(p *process) (history.Config, error) {
	config := history.Config{IndexDir: filepath.Join(p.Layout.NodeData(p.Name), "index"), Rank: p.Index}
	if p.Ledger.Archive == "" {
		return config, nil
	}
	keyFile := p.Layout.ArchiveKey(p.Name)
	secret, err := identity.LoadToken(keyFile)
	if err != nil {
		return config,
			hint.Next(fmt.Errorf("ledger %s has an archive, and this node lacks its key: %w", p.Ledger.Name, err),
				"copy it from another node of the ledger; only if none ever had one, make it with `(umask "+
					"077; openssl "+
					"rand -hex 32 > %s)`", hint.Quote(keyFile))
	}
	bucket, _ := p.Ledger.ArchiveURL() // The file was checked when it was loaded.
	config.Archive, err = archive.Open(archive.Config{
		Bucket: bucket, Dir: p.Layout.ArchiveDir(p.Ledger), Network: p.Network.Name, Ledger: p.Ledger.Name,
		Secret: secret,
	})
	if err != nil {
		return config, hint.Next(fmt.Errorf("the archive of ledger %s: %w", p.Ledger.Name, err), "see docs/history.md")
	}
	return config, nil
}
