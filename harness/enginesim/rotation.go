package main

import (
	"context"
	"log/slog"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
)

// rotate gives some of the validators new keys. The admin does not go on after a rotation whose fate is unknown.
func (w *world) rotate() {
	if w.rotating {
		return
	}
	w.rotating = true
	bank, first := w.file.Ledger("bank"), oneOf(w.validators...)
	var set []identity.PublicKey
	for _, v := range w.validators {
		if v == first || chance(0.5) {
			key, err := w.layout.NewValidator(bank, v.index)
			must(err)
			v.keys = append(v.keys, key)
		}
		set = append(set, v.key())
	}
	w.blocks.Rotate(w.keys())

	key, err := identity.LoadKey(w.layout.AdminKey(bank.Name))
	must(err)
	admin, err := ledger.Dial(ledger.Config{
		Network: w.file.Name, Name: bank.Name, Nodes: ledger.NodesOf(bank), Key: key,
		Logger: slog.New(slog.DiscardHandler),
	})
	must(err)
	defer admin.Close()
	w.say("the admin begins a rotation")
	height, err := admin.Admin(context.Background(), registry.Change{Rotate: new(w.file.TrustRoot(bank, set))})
	w.say("the rotation ends at block %d with error %v", height, err)
	if err == nil {
		w.rotating = false
		w.count(string(rotation))
	}
}

// keys are the validators' latest.
func (w *world) keys() (keys [][]byte) {
	for _, v := range w.validators {
		key := v.key()
		keys = append(keys, key[:])
	}
	return keys
}
