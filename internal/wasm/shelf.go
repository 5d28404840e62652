package wasm

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"
	"weak"

	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

// linger is how long a module is kept after its ledger has replaced it, for queries of a final state that lags.
const linger = time.Minute

// A Shelf has the compiled modules of one node. It implements broker.Modules.
type Shelf struct {
	dir    string
	logger *slog.Logger

	mu   sync.Mutex
	held map[registry.Key]*loading
}

// NewShelf keeps compiled code in a node's data directory, unless that is "". The logger may be nil.
func NewShelf(dataDir string, logger *slog.Logger) *Shelf {
	s := &Shelf{logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), held: map[registry.Key]*loading{}}
	if dataDir != "" {
		s.dir = filepath.Join(dataDir, "modules")
	}
	return s
}

// loading is a module that has its module or its err once done is closed.
type loading struct {
	done   chan struct{}
	module abi.Module
	err    error
}

// loadings lets a process's shelves share a module, since a node makes several brokers in its life.
var loadings = struct {
	sync.Mutex
	byHash map[registry.Key]weak.Pointer[loading]
}{byHash: map[registry.Key]weak.Pointer[loading]{}}

// Stock implements broker.Modules.
func (s *Shelf) Stock(hashes []registry.Key, code func(at int) []byte) {
	for at, hash := range hashes {
		s.hold(hash, func() []byte { return code(at) })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.held, func(hash registry.Key, l *loading) bool {
		if slices.Contains(hashes, hash) {
			return false
		}
		time.AfterFunc(linger, func() { runtime.KeepAlive(l) })
		s.forgetCode(hash)
		return true
	})
}

// Await implements broker.Modules.
func (s *Shelf) Await(hash registry.Key, code func() []byte) (abi.Module, error) {
	l := s.hold(hash, code)
	<-l.done
	return l.module, l.err
}

// Peek implements broker.Modules.
func (s *Shelf) Peek(hash registry.Key) (abi.Module, error) {
	if l := s.find(hash); l != nil {
		select {
		case <-l.done:
			return l.module, l.err
		default:
		}
	}
	return nil, nil
}

func (s *Shelf) find(hash registry.Key) *loading {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[hash]
}

func (s *Shelf) hold(hash registry.Key, code func() []byte) *loading {
	if l := s.find(hash); l != nil {
		return l
	}
	l := s.share(hash, code())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[hash] = l
	return l
}

func (s *Shelf) share(hash registry.Key, code []byte) *loading {
	l := &loading{done: make(chan struct{})}
	if sha256.Sum256(code) != hash {
		l.err = errors.New("this node's copy of it is damaged")
		close(l.done)
		return l
	}
	loadings.Lock()
	defer loadings.Unlock()
	if shared := loadings.byHash[hash].Value(); shared != nil {
		return shared
	}
	maps.DeleteFunc(loadings.byHash, func(_ registry.Key, p weak.Pointer[loading]) bool { return p.Value() == nil })
	loadings.byHash[hash] = weak.Make(l)
	go func() {
		defer close(l.done)
		l.module, l.err = s.load(hash, code)
	}()
	return l
}

func (s *Shelf) load(hash registry.Key, code []byte) (abi.Module, error) {
	began := time.Now()
	module, err := Load(code, Options{CacheDir: s.codeDir(hash)})
	if err != nil && s.dir != "" { // A full disk or a damaged file is no reason to refuse a module.
		s.forgetCode(hash)
		module, err = Load(code, Options{})
	}
	if err != nil {
		s.logger.Error("this node cannot run a module", "module", hash, "error", err)
		return nil, err
	}
	s.logger.Info("a module is ready", "module", hash, "took", time.Since(began))
	return module, nil
}

func (s *Shelf) codeDir(hash registry.Key) string {
	if s.dir == "" {
		return ""
	}
	return filepath.Join(s.dir, hash.String())
}

func (s *Shelf) forgetCode(hash registry.Key) {
	if err := os.RemoveAll(s.codeDir(hash)); err != nil {
		s.logger.Warn("cannot delete a module's compiled code", "error", err)
	}
}
