package netfile

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
)

// WithheldArchive stands for a ledger's archive in a file that was fetched or is public. A node that has not been told
// the real one asks the ledger's other nodes. It has the form of a bucket, so that every release can read the file.
const WithheldArchive = "https://withheld.invalid/ask-the-other-nodes"

// ArchiveURL returns the bucket of the ledger's archive, or nil if that is a directory. Of several, it is the first.
func (l *Ledger) ArchiveURL() (*url.URL, error) {
	if stores, err := l.Stores(); err != nil {
		return nil, err
	} else if stores != nil {
		return stores[0].Bucket, nil
	} else if !strings.Contains(l.Archive, "://") {
		return nil, nil
	}
	return parseBucket(l.Archive)
}

// HasBucket reports whether the archive is named, and is one bucket or several.
func (l *Ledger) HasBucket() bool {
	bucket, _ := l.ArchiveURL()
	return bucket != nil && l.Archive != WithheldArchive
}

// A Store is the bucket to which one node writes.
type Store struct {
	Node   string
	Bucket *url.URL
}

// Stores returns nil unless the archive is written NODE=BUCKET,NODE=BUCKET,...
func (l *Ledger) Stores() (stores []Store, _ error) {
	if before, _, isBucket := strings.Cut(l.Archive, "://"); !isBucket || !strings.Contains(before, "=") {
		return nil, nil
	}
	for entry := range strings.SplitSeq(l.Archive, ",") {
		node, address, _ := strings.Cut(strings.TrimSpace(entry), "=")
		bucket, err := parseBucket(address)
		if err != nil {
			return nil, fmt.Errorf("several stores are written NODE=BUCKET,NODE=BUCKET, and %w", err)
		} else if node == "" || slices.ContainsFunc(stores, func(s Store) bool { return s.Node == node }) {
			return nil, errors.New("each store needs a node's name, and no node has two")
		}
		stores = append(stores, Store{node, bucket})
	}
	if l.ArchiveVersioned || !l.OffSite {
		return nil, errors.New("a store for each node takes off-site blocks, and no `archive_versioned`")
	}
	return stores, nil
}

func parseBucket(text string) (*url.URL, error) {
	bucket, err := url.Parse(text)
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
