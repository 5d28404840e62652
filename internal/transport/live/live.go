// Package live holds a value that changes while a process runs, such as its ledger's list of nodes.
package live

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Value is safe for concurrent use. A nil one holds the zero value for ever.
type Value[T any] struct {
	now atomic.Pointer[T]

	mu       sync.Mutex
	watchers []*func(T)
}

// Of returns a Value. Nobody may alter what it is given, here or in Set.
func Of[T any](first T) *Value[T] {
	v := new(Value[T])
	v.now.Store(&first)
	return v
}

// Get never waits.
func (v *Value[T]) Get() (value T) {
	if v == nil {
		return value
	}
	return *v.now.Load()
}

// Set returns once every watcher has.
func (v *Value[T]) Set(next T) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.now.Store(&next)
	for _, watcher := range v.watchers {
		(*watcher)(next)
	}
}

// Watch gives the present value to a function, and then each later one in turn. No call outlasts stop.
func (v *Value[T]) Watch(watcher func(T)) (stop func()) {
	if v == nil {
		watcher(v.Get())
		return func() {}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	watcher(v.Get())
	v.watchers = append(v.watchers, &watcher)
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.watchers = slices.DeleteFunc(v.watchers, func(other *func(T)) bool { return other == &watcher })
	}
}
