package netfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/ferry/internal/network/tomlfile"
)

// Draft is a network file that is being given a new edition: ledgers, members and rotations may be appended,
// and relays and gateways appended or removed.
type Draft struct {
	*Network
	path string
	text []byte
}

// Edit loads a file that is to be changed. Keeping other editors out until Save is the caller's job.
func Edit(path string) (*Draft, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	network, err := parse(path, text)
	return &Draft{network, path, text}, err
}

// Current is the draft as Load would return it.
func (d *Draft) Current() (*Network, error) { return d.withKept(d.path) }

// Save puts the changes into the file's own text, all of which is kept, and replaces the file in one step.
func (d *Draft) Save() error {
	if err := d.Validate(); err != nil {
		return err
	}
	text, err := d.edited()
	if err != nil {
		return fmt.Errorf("edit %s: %w", d.path, err)
	}
	if present, err := os.ReadFile(d.path); err != nil {
		return err
	} else if !bytes.Equal(present, d.text) {
		return fmt.Errorf("something else has changed %s since this command read it", d.path)
	}
	if err := writePublic(d.path, text); err != nil {
		return err
	}
	d.text = text
	return nil
}

func (d *Draft) edited() ([]byte, error) {
	was, err := parse(d.path, d.text)
	if err != nil {
		return nil, err
	}
	text, err := tomlfile.NewText(d.text)
	if err != nil {
		return nil, err
	}
	err = errors.Join(patch(text, "members", was.Members, d.Members),
		patch(text, "relays", was.Relays, d.Relays), patch(text, "former_relays", was.FormerRelays, d.FormerRelays))
	for i, l := range d.Ledgers {
		if i >= len(was.Ledgers) {
			err = errors.Join(err, text.Append("ledgers", l))
			continue
		}
		at, old := fmt.Sprintf("ledgers[%d].", i), was.Ledgers[i]
		err = errors.Join(err, patch(text, at+"gateways", old.Gateways, l.Gateways),
			patch(text, at+"former_gateways", old.FormerGateways, l.FormerGateways),
			patch(text, at+"rotations", old.Rotations, l.Rotations))
	}
	if err != nil {
		return nil, err
	}
	// A genesis depends on this file, so it is read back before it replaces anything.
	result, err := parse(d.path, text.Bytes())
	if err != nil {
		return nil, err
	}
	got, gotErr := toml.Marshal(result)
	if want, wantErr := toml.Marshal(d.Network); gotErr != nil || wantErr != nil || !bytes.Equal(got, want) {
		return nil, errors.New("the change is not one that an edition can record")
	}
	return text.Bytes(), nil
}

func patch[T any](text *tomlfile.Text, list string, was, now []T) (err error) {
	lacks := func(entries []T, entry T) bool {
		return !slices.ContainsFunc(entries, func(other T) bool { return reflect.DeepEqual(entry, other) })
	}
	for i, entry := range slices.Backward(was) {
		if lacks(now, entry) {
			text.Remove(fmt.Sprintf("%s[%d]", list, i))
		}
	}
	for _, entry := range now {
		if lacks(was, entry) {
			err = errors.Join(err, text.Append(list, entry))
		}
	}
	return err
}
