package netfile

import (
	"errors"
	"fmt"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"tidewater.example/ferry/internal/wire/member"
)

// These bound the work of reading a record's description.
const (
	// maxTerms counts keys and values. A gateway is seven in over 100 bytes, so a sound record reaches
	// limit.RecordBytes first.
	maxTerms = 8192
	// maxKeyNames keeps the work linear, since the decoder compares each key with the others of its table. A sound
	// record has some fifty, and one for each contract.
	maxKeyNames = 512
)

// PartOf reads a record's description, and checks that it speaks of its own member alone.
//
// Every process reads every member's record, so this must be cheap for any bytes. Unlike Load, it therefore finds
// no lines for its errors, and passes over fields that it does not know. See journal/hostile-records.md.
func PartOf(record *member.Record) (*Network, error) {
	part, err := readPart(record)
	if err != nil {
		return nil, fmt.Errorf("the record of %s: %.500s", record.Name, err.Error())
	}
	return part, nil
}

func readPart(record *member.Record) (*Network, error) {
	if terms, keyNames := measure(record.Description); terms > maxTerms || keyNames > maxKeyNames {
		return nil, fmt.Errorf("it has over %d keys and values, or over %d different keys", maxTerms, maxKeyNames)
	}
	described := new(Network)
	if err := toml.Unmarshal(record.Description, described); err != nil {
		return nil, err
	}
	part := described.Part(record.Name)
	onlyItsOwn := len(described.Members) == 0 && len(part.Ledgers) == len(described.Ledgers) &&
		len(part.Processes()) == len(described.Processes())
	if part.Name != record.Network || !onlyItsOwn {
		return nil, errors.New("it describes what is not that member's")
	}
	for i := range part.Ledgers {
		part.Ledgers[i].setDefaults()
	}
	if err := part.Validate(); err != nil {
		return nil, err
	}
	return part, part.CheckPart(record.Name)
}

// ShowsArchive reports whether a record has its ledger's archive, as those of release 0.4.0 and earlier ones do.
func ShowsArchive(record *member.Record) bool {
	var described Network
	return toml.Unmarshal(record.Description, &described) == nil && len(described.Ledgers) > 0 &&
		described.Ledgers[0].Archive != "" && described.Ledgers[0].Archive != WithheldArchive
}

// measure stops at the first syntax error, as the decoder will.
func measure(text []byte) (terms, keyNames int) {
	names := map[string]bool{}
	var count func(*unstable.Node)
	count = func(node *unstable.Node) {
		if node.Kind != unstable.KeyValue {
			terms++
		}
		if node.Kind == unstable.Key {
			names[string(node.Data)] = true
		}
		for children := node.Children(); children.Next(); {
			count(children.Node())
		}
	}
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		count(parser.Expression())
	}
	return terms, len(names)
}
