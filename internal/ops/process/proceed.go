package process

import (
	"context"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
)

// Proceed names absent witnesses to a running node, whose key must be on this machine.
func Proceed(ctx context.Context, layout netfile.Layout, node ledger.Node, without []string) error {
	key, err := identity.LoadKey(layout.ProcessKey(node.Name))
	if err != nil {
		return fmt.Errorf("this takes the node's own key, so run it on that node's machine: %w", err)
	}
	return sighting.Proceed(ctx, node, key, without)
}

// anyWitness is absent once the operator has said to proceed, with or without names. No witness has this name.
const anyWitness = ""

// archiveName is the one by which an operator names a ledger's archive as absent.
func archiveName(l *netfile.Ledger) string { return l.Name + ".archive" }

// proceed takes an operator's list of absent witnesses, whole or not at all.
func (p *process) proceed(without []string) error {
	if p.isRehearsal() {
		without = slices.DeleteFunc(slices.Clone(without), func(name string) bool { return p.Ledger.Node(name) == nil })
	}
	placed, err := p.withArchive()
	if err != nil {
		return err
	}
	known := map[string]bool{archiveName(p.Ledger): placed.Ledger.Archive != ""}
	for _, node := range p.place().Ledger.Nodes {
		known[node.Name] = true
	}
	for _, l := range p.Latest.withHeard().Ledgers {
		known[l.Name] = l.Name != p.Ledger.Name
	}
	for _, newcomer := range p.Latest.heard.Newcomers.List(func(string) bool { return false }) {
		known[newcomer.Ledger.Name] = true
	}
	for member := range p.Latest.shown.Range {
		known[member.(string)] = true // A sibling's note may name any.
	}
	if at := slices.IndexFunc(without, func(name string) bool { return !known[name] }); at >= 0 {
		return fmt.Errorf("it knows no other member named %.64q, and no such node or archive", without[at])
	}
	for _, name := range append(slices.Clip(without), anyWitness) {
		p.Latest.heard.Absent.Store(name, true)
	}
	return p.overrule(without)
}

func (p *process) isAbsent(witness string) bool {
	_, absent := p.Latest.heard.Absent.Load(witness)
	return absent
}
