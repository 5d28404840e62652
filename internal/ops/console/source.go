package console

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/inspect"
)

const (
	// rateReadings is how many readings a rate spans: several blocks of the slowest ledger.
	rateReadings = 5
	// forgetAfter is the pause after which old readings say nothing about progress since.
	forgetAfter = 30 * time.Second
)

// source is an inspector that follows the network file, members' records and the admin keys.
type source struct {
	layout    netfile.Layout
	lateAfter time.Duration
	// network is the latest, and unread why the files could not be read, if so.
	network atomic.Pointer[netfile.Network]
	unread  atomic.Pointer[error]

	// mu is held for reading while a trace uses inspector. All else belongs to the one overview that runs at a time.
	mu        sync.RWMutex
	inspector *inspect.Inspector
	keysStamp string
	doctor    inspect.Doctor
	recent    []*inspect.Snapshot
}

func openSource(network *netfile.Network, layout netfile.Layout, lateAfter time.Duration) (_ *source, err error) {
	s := &source{layout: layout, lateAfter: lateAfter}
	s.network.Store(network)
	s.unread.Store(new(error))
	s.keysStamp = s.stampKeys(network)
	s.inspector, err = s.open(network)
	return s, err
}

func (s *source) open(network *netfile.Network) (*inspect.Inspector, error) {
	in, err := inspect.Open(network, s.layout)
	if err == nil {
		in.LateAfter = s.lateAfter
	}
	return in, err
}

// follow keeps network up to date until ctx ends, whether or not a page is open.
func (s *source) follow(ctx context.Context) {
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
func (s *source) update() error {
	network, unread := s.network.Load(), *s.unread.Load()
	stamp := s.stampKeys(network)
	if network == s.inspector.Network() && stamp == s.keysStamp {
		return unread
	}
	next, err := s.open(network)
	if err != nil {
		return errors.Join(unread, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inspector.Close()
	s.inspector, s.keysStamp = next, stamp
	return unread
}

func (s *source) stampKeys(network *netfile.Network) (stamp string) {
	for _, l := range network.Ledgers {
		if info, err := os.Stat(s.layout.AdminKey(l.Name)); err == nil {
			stamp += fmt.Sprintln(l.Name, info.ModTime().UnixNano(), info.Size(), info.Mode())
		}
	}
	return stamp
}

func (s *source) overview(ctx context.Context) *overview {
	unfollowed := s.update()
	if len(s.recent) > 0 && time.Since(s.recent[len(s.recent)-1].Taken) > forgetAfter {
		s.doctor, s.recent = inspect.Doctor{}, nil
	}
	now := s.inspector.Snapshot(ctx)
	s.recent = append(s.recent[max(0, len(s.recent)-rateReadings):], now)
	o := summarize(s.recent[0], now, s.doctor.Observe(s.inspector.Network(), now))
	if unfollowed != nil {
		o.Unfollowed = unfollowed.Error()
	}
	return o
}

type search struct {
	Traces []inspect.Trace `json:"traces"`
	// Unsearched names the ledgers that did not answer.
	Unsearched string `json:"unsearched,omitempty"`
}

func (s *source) trace(ctx context.Context, key string) search {
	s.mu.RLock()
	defer s.mu.RUnlock()
	traces, err := s.inspector.Trace(ctx, "", key)
	if err != nil {
		return search{traces, err.Error()}
	}
	return search{Traces: traces}
}
