package admin

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Describe puts an entry of the log in words. It leaves out nothing that a waiting change would do to the registry,
// since an approver goes by it.
func Describe(entry registry.LogEntry, current *registry.Registry) string {
	var fields map[string]json.RawMessage
	change, field, err := registry.DecodeChange(entry.Change)
	switch {
	case entry.Skip != "":
		return "skip " + entry.Skip
	case err != nil || json.Unmarshal(entry.Change, &fields) != nil:
		return string(entry.Change)
	case change.Rotate != nil:
		return "rotate to " + describeRoot(*change.Rotate)
	case change.Trust != nil:
		return fmt.Sprintf("trust %q under %s", change.Trust.Peer, describeRoot(change.Trust.Root))
	case change.SetMember != nil:
		record := change.SetMember
		parts := []string{fmt.Sprintf("set member %s to record %d, %v", record.Name, record.Number, record.Standing)}
		if entry.Standing == registry.Waiting {
			before, after := factsOf(current.Member(record.Name)), factsOf(record)
			parts = slices.Concat(parts, beyond("removes ", before, after), beyond("adds ", after, before))
			if change.IsDraft(record.Name) && takesDrafts(current, record.Name) &&
				current.IsApproved(record.Name, change, &entry) {
				parts = append(parts, "is approved, and takes effect once its proposer's command signs the record")
			}
		}
		return strings.Join(parts, "; ")
	}
	return strings.ReplaceAll(field, "_", " ") + " " + string(fields[field])
}

func describeRoot(root route.TrustRoot) string {
	if root.Kind == quorum.Kind || root.Kind == comet.Kind {
		return fmt.Sprintf("the %s validators %v", root.Kind, directory.KeysOf(root))
	}
	encoded, _ := json.Marshal(root) // a string and bytes
	return string(encoded)
}

// beyond lists the facts that the others lack, each after a verb.
func beyond(verb string, facts, others []string) (said []string) {
	for _, fact := range facts {
		if !slices.Contains(others, fact) {
			said = append(said, verb+fact)
		}
	}
	return said
}

// factsOf lists what a record says, as a process reads it. Its text could be laid out to deceive.
func factsOf(record *member.Record) []string {
	if record == nil {
		return nil
	}
	facts := []string{fmt.Sprintf("network %q", record.Network), fmt.Sprintf("record key %x", record.Key)}
	add := func(format string, args ...any) { facts = append(facts, fmt.Sprintf(format, args...)) }
	for _, relay := range record.Relays {
		add("relay %s with key %x", relay.Name, relay.Key)
	}
	if approvers := record.Succession().Present(); approvers.Need > 0 {
		add("approval by %d of the keys %x", approvers.Need, approvers.Keys)
	}
	for _, e := range record.Appendix().Endorsements {
		add("endorsement of %s with fingerprint %s and terms %v until %s", e.Record.Name,
			directory.Entry{Record: e.Record, Root: e.Root}.Fingerprint(), e.Accepts,
			time.UnixMilli(e.UntilMs).UTC().Format(time.RFC3339))
	}
	part, err := netfile.PartOf(record)
	if err != nil {
		return append(facts, "a description that cannot be read")
	}
	for _, relay := range part.Relays {
		add("roster entry %s with key %s, host %q and site %q", relay.Name, relay.Key, relay.Host, relay.Site)
	}
	for i, l := range part.Ledgers {
		for _, node := range l.Nodes {
			add("node %s at %s with key %s", node.Name, strings.TrimSpace(node.Address+" "+node.ConsensusAddress),
				node.Key)
		}
		for _, gateway := range l.Gateways {
			add("gateway %s at %s with key %s", gateway.Name, gateway.Address, gateway.Key)
		}
		add("a genesis under %s", describeRoot(l.GenesisRoot()))
		l.Nodes, l.Gateways, l.Validators, l.TrustRoot = nil, nil, nil, nil
		part.Ledgers[i] = l
	}
	part.Relays = nil
	for line := range strings.Lines(string(part.Describe(record.Name).Description)) {
		if strings.Contains(line, " = ") {
			add("%s", strings.TrimSpace(line))
		}
	}
	return facts
}
