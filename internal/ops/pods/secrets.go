package pods

import (
	"errors"
	"fmt"
	"os"

	"tidewater.example/ferry/internal/network/netfile"
)

// List is what `kubectl apply` takes.
type List struct {
	APIVersion string   `json:"apiVersion"`
	Kind       string   `json:"kind"`
	Items      []secret `json:"items"`
}

type secret struct {
	APIVersion string            `json:"apiVersion"`
	Kind       string            `json:"kind"`
	Metadata   map[string]string `json:"metadata"`
	Data       map[string][]byte `json:"data"`
}

// Secrets returns one with each process's keys. A node's validator keys have another, since a Secret has no folders.
func Secrets(layout netfile.Layout, processes []netfile.Process) (List, error) {
	list := List{APIVersion: "v1", Kind: "List"}
	add := func(name, dir string) error {
		data, err := readFiles(dir)
		list.Items = append(list.Items, secret{"v1", "Secret", map[string]string{"name": name}, data})
		return err
	}
	for _, p := range processes {
		if _, err := os.Stat(layout.Watermark(p.Name)); err == nil {
			return List{}, fmt.Errorf("%s has run on this machine, and a pod would lack its record of what it has "+
				"signed: add a new node for the pod, and give that its seat", p.Name)
		}
		err := add(objectOf(p), layout.ProcessKeys(p.Name))
		if p.Role == netfile.RoleLedger {
			err = errors.Join(err, add(objectOf(p)+"-validators", layout.SigningKeys(p.Ledger, p.Index)))
		}
		if err != nil {
			return List{}, err
		}
	}
	return list, nil
}
