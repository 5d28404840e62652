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
	held map[registry.Program]*loading
}

// NewShelf keeps compiled code in a node's data directory, unless that is "". The logger may be nil.
func NewShelf(dataDir string, logger *slog.Logger) *Shelf {
	s := &Shelf{logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), held: map[registry.Program]*loading{}}
	if dataDir != "" {
		s.dir = filepath.Join(dataDir, NativeDir)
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
	byProgram map[registry.Program]weak.Pointer[loading]
}{byProgram: map[registry.Program]weak.Pointer[loading]{}}

// Stock implements broker.Modules.
func (s *Shelf) Stock(programs []registry.Program, code func(at int) []byte) {
	for at, program := range programs {
		s.hold(program, func() []byte { return code(at) })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.held, func(program registry.Program, l *loading) bool {
		if slices.Contains(programs, program) {
			return false
		}
		time.AfterFunc(linger, func() { runtime.KeepAlive(l) })
		s.forgetCode(program)
		return true
	})
}

// Await implements broker.Modules.
func (s *Shelf) Await(program registry.Program, code func() []byte) (abi.Module, error) {
	l := s.hold(program, code)
	<-l.done
	return l.module, l.err
}

// Peek implements broker.Modules.
func (s *Shelf) Peek(program registry.Program) (abi.Module, error) {
	if l := s.find(program); l != nil {
		select {
		case <-l.done:
			return l.module, l.err
		default:
		}
	}
	return nil, nil
}

func (s *Shelf) find(program registry.Program) *loading {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[program]
}

func (s *Shelf) hold(program registry.Program, code func() []byte) *loading {
	if l := s.find(program); l != nil {
		return l
	}
	l := s.share(program, code())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[program] = l
	return l
}

func (s *Shelf) share(program registry.Program, code []byte) *loading {
	l := &loading{done: make(chan struct{})}
	if sha256.Sum256(code) != program.Hash {
		l.err = errors.New("this node's copy of it is damaged")
		close(l.done)
		return l
	}
	loadings.Lock()
	defer loadings.Unlock()
	if shared := loadings.byProgram[program].Value(); shared != nil {
		return shared
	}
	maps.DeleteFunc(loadings.byProgram, func(_ registry.Program, p weak.Pointer[loading]) bool {
		return p.Value() == nil
	})
	loadings.byProgram[program] = weak.Make(l)
	go func() {
		defer close(l.done)
		l.module, l.err = s.load(program, code)
	}()
	return l
}

func (s *Shelf) load(program registry.Program, code []byte) (abi.Module, error) {
	began, options := time.Now(), Options{Unmended: program.Unmended}
	var module *Module
	var err error
	if s.dir != "" {
		module, err = loadKept(code, options, s.codeDir(program))
	}
	if module == nil { // A full disk is no reason to refuse a module.
		s.forgetCode(program)
		module, err = Load(code, options)
	}
	if err != nil {
		s.logger.Error("this node cannot run a module", "module", program.Hash, "error", err)
		return nil, err
	}
	s.logger.Info("a module is ready", "module", program.Hash, "took", time.Since(began))
	return module, nil
}

func (s *Shelf) codeDir(program registry.Program) string {
	switch {
	case s.dir == "":
		return ""
	case program.Unmended:
		return filepath.Join(s.dir, program.Hash.String())
	}
	return filepath.Join(s.dir, program.Hash.String()+"-mended")
}

func (s *Shelf) forgetCode(program registry.Program) {
	if err := os.RemoveAll(s.codeDir(program)); err != nil {
		s.logger.Warn("cannot delete a module's compiled code", "error", err)
	}
}
