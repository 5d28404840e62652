package console

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/inspect"
)

// Source is an inspector that follows the network file, members' records and the admin keys.
type Source struct {
	layout netfile.Layout
	// network is the latest, and unread why the files could not be read, if so.
	network atomic.Pointer[netfile.Network]
	unread  atomic.Pointer[error]

	// mu is held for reading while inspector is in use. Only the watcher replaces it.
	mu        sync.RWMutex
	inspector *inspect.Inspector
	keysStamp string
}

// Open loads the admin keys that are in layout. It does no network I/O. The caller owes a Close.
func Open(network *netfile.Network, layout netfile.Layout) (_ *Source, err error) {
	s := &Source{layout: layout}
	s.network.Store(network)
	s.unread.Store(new(error))
	s.keysStamp = s.stampKeys(network)
	if s.inspector, err = inspect.Open(network, layout); err != nil {
		return nil, err
	}
	return s, nil
}

// Close frees the connections. Serve must have returned.
func (s *Source) Close() { s.inspector.Close() }

// follow keeps network up to date until ctx ends, whether or not a page is open.
func (s *Source) follow(ctx context.Context) {
	network := s.network.Load()
	config := directory.Config{
		File: s.layout.File, Network: network, Logger: slog.Default(),
		Changed: s.network.Store, Read: func(err error) { s.unread.Store(&err) },
	}
	// The name says whose nodes to ask for records.
	if held := admin.Held(network, s.layout); len(held) > 0 {
		config.Name = held[0].Name + ".console"
	}
	directory.Follow(ctx, config)
}

// update opens the inspector afresh if anything has changed. After an error the former one stays in use.
func (s *Source) update() error {
	network, unread := s.network.Load(), *s.unread.Load()
	stamp := s.stampKeys(network)
	if network == s.inspector.Network() && stamp == s.keysStamp {
		return unread
	}
	next, err := inspect.Open(network, s.layout)
	if err != nil {
		return errors.Join(unread, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inspector.Close()
	s.inspector, s.keysStamp = next, stamp
	return unread
}

func (s *Source) stampKeys(network *netfile.Network) (stamp string) {
	for _, l := range network.Ledgers {
		if info, err := os.Stat(s.layout.AdminKey(l.Name)); err == nil {
			stamp += fmt.Sprintln(l.Name, info.ModTime().UnixNano(), info.Size(), info.Mode())
		}
	}
	return stamp
}

func (s *Source) trace(ctx context.Context, key string) ([]inspect.Trace, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.inspector.Trace(ctx, "", key)
}
