// Package kit gathers the files that a member cannot make again, as a tar archive in the shape of a network's
// directory. It leaves out all that a process writes about its own progress, such as a watermark, since an old copy of
// that would be false on a new machine. See journal/kit.md.
package kit

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// Kit has each file's content under its path in a network's directory.
type Kit map[string][]byte

// usual gives those paths, wherever this machine keeps the files.
var usual = netfile.In("")

func recordsOf(layout netfile.Layout) string { return filepath.Dir(layout.AnchorFile("")) }

// New begins a kit with the files that hold no key, which every machine needs.
func New(layout netfile.Layout) (Kit, error) {
	network, err := os.ReadFile(layout.File)
	if err != nil {
		return nil, err
	}
	k := Kit{usual.File: network}
	if inner, err := os.ReadFile(netfile.InnerFile(layout.File)); err == nil {
		k[netfile.InnerFile(usual.File)] = inner
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return k, k.add(recordsOf(layout), recordsOf(usual), "*.record", "*.anchor", "removed")
}

// AddProcess adds a process's keys, and for a node the place of its archive. It refuses a key that is not the one in
// the network file, which would otherwise be found out only when the kit is needed.
func (k Kit) AddProcess(layout netfile.Layout, p netfile.Process) error {
	if _, err := identity.LoadKeyFor(layout.ProcessKey(p.Name), p.Key); err != nil {
		return fmt.Errorf("the key of %s: %w", p.Name, err)
	}
	const archive = "archive.json"
	to := usual.ProcessKeys(p.Name)
	err := k.add(layout.ProcessKeys(p.Name), to, "*.key", "*.key"+identity.PendingSuffix, archive)
	switch p.Role {
	case netfile.RoleLedger:
		// The node goes by the file in its state, so that one comes last.
		return errors.Join(err, k.add(layout.NodeState(p.Name), to, archive),
			k.add(layout.SigningKeys(p.Ledger, p.Index), usual.SigningKeys(p.Ledger, p.Index), "*.key"))
	case netfile.RoleGateway:
		certificate := layout.Certificate(p.Name)
		return errors.Join(err,
			k.add(filepath.Dir(certificate), filepath.Dir(usual.Certificate(p.Name)), filepath.Base(certificate)))
	default:
		return err
	}
}

// AddUnlisted adds the keys of the processes that are here and not among those listed, and returns their names. A
// machine may have a process before its records say so.
func (k Kit) AddUnlisted(layout netfile.Layout, listed []netfile.Process) (names []string, _ error) {
	all := Kit{}
	err := all.add(layout.ProcessKeys(""), usual.ProcessKeys(""), "*/*.key", "*/validators/*.key")
	for _, path := range slices.Sorted(maps.Keys(all)) {
		name, _, _ := strings.Cut(filepath.ToSlash(path[len(usual.ProcessKeys(""))+1:]), "/")
		if !slices.ContainsFunc(listed, func(p netfile.Process) bool { return p.Name == name }) {
			k[path], names = all[path], append(names, name)
		}
	}
	return slices.Compact(names), err
}

// AddPeople adds the admins' keys, the record keys and the apps' tokens, and returns their paths.
func (k Kit) AddPeople(layout netfile.Layout) ([]string, error) {
	people := Kit{}
	err := people.add(layout.Keys, usual.Keys,
		"ledgers/*/admin.key*", "ledgers/*/tokens/*.token", "members/*/record.key*")
	maps.Copy(k, people)
	return slices.Sorted(maps.Keys(people)), err
}

// Outside returns the paths of the files that stand for a key in an HSM.
func (k Kit) Outside() []string {
	paths := []string{}
	for _, path := range slices.Sorted(maps.Keys(k)) {
		if block, _ := pem.Decode(k[path]); block != nil && block.Type == identity.OutsideKey {
			paths = append(paths, path)
		}
	}
	return paths
}

// add takes the files under a directory that match. A directory that does not exist has none, but one that cannot be
// read is an error, which fs.Glob would hide.
func (k Kit) add(from, to string, patterns ...string) error {
	for _, pattern := range patterns {
		first, rest, deeper := strings.Cut(pattern, "/")
		entries, err := os.ReadDir(from)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			// The patterns are valid.
			if matches, _ := filepath.Match(first, entry.Name()); !matches || deeper && entry.Type().IsRegular() {
				continue
			}
			from, to := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
			if deeper {
				err = k.add(from, to, rest)
			} else {
				k[to], err = os.ReadFile(from)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// Pack returns the tar archive. It names no owner, and what is under keys/ is for its owner alone.
func (k Kit) Pack(now time.Time) ([]byte, error) {
	dirs := map[string]bool{recordsOf(usual): true}
	for path := range k {
		for dir := filepath.Dir(path); dir != "."; dir = filepath.Dir(dir) {
			dirs[dir] = true
		}
	}
	now = now.Truncate(time.Second) // The writer would round it, and tar warns of a time in the future.
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	for _, path := range slices.Concat(slices.Sorted(maps.Keys(dirs)), slices.Sorted(maps.Keys(k))) {
		header := tar.Header{Name: filepath.ToSlash(path), Mode: 0o644, Size: int64(len(k[path])), ModTime: now}
		if dirs[path] {
			header.Typeflag, header.Name, header.Mode = tar.TypeDir, header.Name+"/", 0o755
		}
		if strings.HasPrefix(path, usual.Keys) {
			header.Mode &= 0o700
		}
		if err := archive.WriteHeader(&header); err != nil {
			return nil, err
		}
		if _, err := archive.Write(k[path]); err != nil {
			return nil, err
		}
	}
	err := archive.Close()
	return packed.Bytes(), err
}
