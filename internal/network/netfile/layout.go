package netfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Layout says where one machine keeps a network's files. Keys are apart from data, so that a data
// directory can be lost, copied or restored without touching a secret or a signer's watermark.
type Layout struct {
	// Dir holds logs and certificates, and by default the other three.
	Dir  string
	File string
	Keys string
	Data string
}

// In returns the usual layout of a directory.
func In(dir string) Layout {
	return Layout{dir, filepath.Join(dir, "network.toml"), filepath.Join(dir, "keys"), filepath.Join(dir, "data")}
}

// LedgerKeys is the directory of the secrets that belong to a ledger and not to one process.
func (l Layout) LedgerKeys(ledger string) string { return filepath.Join(l.Keys, "ledgers", ledger) }

// AdminKey is the file of a ledger's admin key.
func (l Layout) AdminKey(ledger string) string {
	return filepath.Join(l.LedgerKeys(ledger), "admin.key")
}

// RecordKey is the file of the key that signs a member's records.
func (l Layout) RecordKey(member string) string {
	return filepath.Join(l.Keys, "members", member, "record.key")
}

// ValidatorKeys is the directory of a simulated ledger's validator keys, past and present.
func (l Layout) ValidatorKeys(ledger string) string {
	return filepath.Join(l.LedgerKeys(ledger), "validators")
}

// Token is the file of an app's token.
func (l Layout) Token(ledger, name string) string {
	return filepath.Join(l.LedgerKeys(ledger), "tokens", name+".token")
}

// ProcessKeys is the directory of a process's key.
func (l Layout) ProcessKeys(process string) string {
	return filepath.Join(l.Keys, "processes", process)
}

// ProcessKey is the file of the key by which a process is known.
func (l Layout) ProcessKey(process string) string {
	return filepath.Join(l.ProcessKeys(process), "identity.key")
}

// NodeState is the directory of what a node writes that must outlive its data, such as its signer's watermark.
// That is its key directory, unless this has an entry named state: a link or a mount, so that the keys can be
// read-only. The pointer is with the keys so that no way of starting the node can miss it.
func (l Layout) NodeState(node string) string {
	apart := filepath.Join(l.ProcessKeys(node), "state")
	if _, err := os.Lstat(apart); errors.Is(err, fs.ErrNotExist) {
		return l.ProcessKeys(node)
	}
	return apart
}

// Watermark is the file of the last block that a node signed.
func (l Layout) Watermark(node string) string { return filepath.Join(l.NodeState(node), "watermark") }

// DecryptionKeys is the directory in which a node keeps the secret that opens its ledger's deliveries.
func (l Layout) DecryptionKeys(node string) string {
	return filepath.Join(l.NodeState(node), "decryption")
}

// NodeData is a node's data directory.
func (l Layout) NodeData(node string) string { return filepath.Join(l.Data, node) }

// Certificate is the file of a gateway's certificate, which is public.
func (l Layout) Certificate(gateway string) string {
	return filepath.Join(l.Dir, "certs", gateway+".pem")
}

// Log is the file to which a launched process writes.
func (l Layout) Log(process string) string { return filepath.Join(l.Dir, "logs", process+".log") }

// Has reports whether this machine has one of a layout's files.
func Has(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
