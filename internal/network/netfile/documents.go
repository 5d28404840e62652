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
func (l *Ledger) checkDocuments(bucket string) error {
	own, err := parseBucket(bucket)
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

// DocumentStore returns where a gateway that was given a place keeps documents, and its ledger's folder there. With no
// place it has none, unless the ledger is only tried out on loopback. Its folder is then beside the network file. That
// file does not name the place, since apps of the last release refuse a field that they do not know.
func (l Layout) DocumentStore(ledger *Ledger, place string) (location, folder string, _ error) {
	elsewhere := func(node Node) bool {
		host, _, _ := net.SplitHostPort(node.Address)
		return host != "localhost" && !net.ParseIP(host).IsLoopback()
	}
	switch {
	case strings.Contains(place, "://"):
		return place, ledger.Name, ledger.checkDocuments(place)
	case place != "":
		return place, ledger.Name, nil
	case slices.ContainsFunc(ledger.Nodes, elsewhere):
		return "", "", nil
	}
	return filepath.Dir(l.File), path.Join("documents", ledger.Name), nil
}
