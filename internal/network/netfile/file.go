package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/tomlfile"
)

// Load reads and validates a network file, and lays over it the members' records and inner addresses beside it.
// An error gives the line and field of each mistake.
func Load(path string) (*Network, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	network, err := parse(path, text)
	if err != nil {
		return nil, err
	}
	return network.withKept(path)
}

func (n *Network) withKept(path string) (*Network, error) {
	records, err := readRecords(path)
	if err = cmp.Or(err, n.LoadInner(path)); err != nil {
		return nil, err
	}
	return n.With(records...), nil
}

func parse(path string, text []byte) (*Network, error) {
	network := new(Network)
	file, err := tomlfile.Decode(path, text, network)
	if err != nil {
		return nil, err
	}
	if err := fillIn(network, file); err != nil {
		return nil, err
	}
	if err := network.check(file.Errorf); err != nil {
		return nil, err
	}
	for i, l := range network.Ledgers {
		// The nodes of validators that were added later may be listed only in the member's record.
		seatsFounders := len(l.Nodes) >= len(l.Validators)
		if err := l.CheckSeats(); err != nil && !seatsFounders && network.Member(l.Name) == nil {
			return nil, file.Errorf(fmt.Sprintf("ledgers[%d].nodes", i), "%v", err)
		}
	}
	return network, nil
}

// fillIn sets the defaults, but does not take a zero that someone wrote for a field that was left out.
func fillIn(network *Network, file *tomlfile.File) error {
	var mistakes []error
	for i := range network.Ledgers {
		for _, field := range network.Ledgers[i].setDefaults() {
			if path := fmt.Sprintf("ledgers[%d].%s", i, field); file.Has(path) {
				mistakes = append(mistakes, file.Errorf(path, "cannot be zero or empty: leave it out for the default"))
			}
		}
	}
	return errors.Join(mistakes...)
}

const header = "# A Ferry network. This file is public: it holds no secret.\n\n"

// Write validates the network and replaces the file in one step, so that a relay never reads half of it.
func (n *Network) Write(path string) error {
	if err := n.Validate(); err != nil {
		return err
	}
	text, err := toml.Marshal(n.withDerivedRates())
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return writePublic(path, append([]byte(header), text...))
}

// Create is Write for a network that is new here. Records that an earlier one left behind are removed.
func (n *Network) Create(path string) error {
	if err := os.RemoveAll(RecordsDir(path)); err != nil {
		return err
	}
	return n.Write(path)
}

func writePublic(path string, content []byte) error {
	if err := identity.MakeDirs(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return Save(path, content, publicMode)
}
