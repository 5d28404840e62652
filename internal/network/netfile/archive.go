package netfile

import (
	"errors"
	"net/url"
	"path/filepath"
	"strings"
)

// WithheldArchive stands for a ledger's archive in a file that was fetched or is public. A node that has not been told
// the real one asks the ledger's other nodes. It has the form of a bucket, so that every release can read the file.
const WithheldArchive = "https://withheld.invalid/ask-the-other-nodes"

// ArchiveURL returns the bucket of the ledger's archive, or nil if that is a directory.
func (l *Ledger) ArchiveURL() (*url.URL, error) {
	if !strings.Contains(l.Archive, "://") {
		return nil, nil
	}
	bucket, err := url.Parse(l.Archive)
	if err != nil || bucket.Scheme != "https" && bucket.Scheme != "http" || bucket.Host == "" ||
		bucket.User != nil || bucket.RawQuery != "" || strings.Trim(bucket.Path, "/") == "" {
		// It does not repeat the text, which may hold a password.
		return nil, errors.New("a bucket is written https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, with no " +
			"credentials")
	}
	return bucket, nil
}

// ArchiveDir is the directory of a ledger's archive. A relative one starts from the network file's.
func (l Layout) ArchiveDir(ledger *Ledger) string {
	if filepath.IsAbs(ledger.Archive) {
		return ledger.Archive
	}
	return filepath.Join(filepath.Dir(l.File), ledger.Archive)
}

// ArchiveKey is the file of a node's copy of the secret that encrypts its ledger's archive.
func (l Layout) ArchiveKey(node string) string {
	return filepath.Join(l.ProcessKeys(node), "archive.key")
}

// CheckArchive refuses settings of the archive that a network file could not have.
func (l *Ledger) CheckArchive() error {
	_, err := l.ArchiveURL()
	return errors.Join(err, l.checkOffSite())
}

func (l *Ledger) checkOffSite() error {
	if l.OffSite && (l.Archive == "" || !l.Traits().Consensus) {
		return errors.New("only a CometBFT ledger with an `archive` can have off-site blocks")
	}
	return nil
}
