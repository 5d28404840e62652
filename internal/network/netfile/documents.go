package netfile

import (
	"errors"
	"net"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// checkDocuments refuses a bucket that is not well written, or that the archive uses. The archive's must keep every
// version, and this one must let them be destroyed.
func (l *Ledger) checkDocuments() error {
	if !strings.Contains(l.Documents, "://") {
		return nil
	}
	own, err := parseBucket(l.Documents)
	if err != nil {
		return err
	}
	name, _, _ := strings.Cut(strings.Trim(own.Path, "/"), "/")
	for archive := range strings.SplitSeq(l.Archive, ",") {
		if strings.Contains(archive+"/", "://"+own.Host+"/"+name+"/") {
			return errors.New("documents need a bucket of their own, since the archive's must let nothing be erased")
		}
	}
	return nil
}

// DocumentStore returns where a ledger's gateways keep documents, and the ledger's folder there. A ledger that names no
// place has none, unless it is only tried out on loopback. Its folder is then beside the network file.
func (l Layout) DocumentStore(ledger *Ledger) (location, folder string) {
	elsewhere := func(node Node) bool {
		host, _, _ := net.SplitHostPort(node.Address)
		return host != "localhost" && !net.ParseIP(host).IsLoopback()
	}
	switch {
	case strings.Contains(ledger.Documents, "://") || filepath.IsAbs(ledger.Documents):
		return ledger.Documents, ledger.Name
	case ledger.Documents != "":
		return filepath.Join(filepath.Dir(l.File), ledger.Documents), ledger.Name
	case slices.ContainsFunc(ledger.Nodes, elsewhere):
		return "", ""
	}
	return filepath.Dir(l.File), path.Join("documents", ledger.Name)
}
