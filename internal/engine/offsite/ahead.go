package offsite

import "sync"

// readsAhead hides a bucket's round trips from a reader that goes through its objects in order.
const readsAhead = 8

// ahead reads numbered things, and begins on the next few whenever one is wanted. It is for one goroutine.
type ahead[T any] struct {
	read  func(number uint64) (T, error)
	begun map[uint64]func() (T, error)
}

func readAhead[T any](read func(number uint64) (T, error)) *ahead[T] {
	return &ahead[T]{read, map[uint64]func() (T, error){}}
}

// at forgets all that are not near this one, so a reader may also go backwards.
func (a *ahead[T]) at(number uint64) (T, error) {
	for begun := range a.begun {
		if begun+1 < number || begun > number+readsAhead+1 {
			delete(a.begun, begun)
		}
	}
	for next := number; next <= number+readsAhead; next++ {
		if a.begun[next] == nil {
			read := sync.OnceValues(func() (T, error) { return a.read(next) })
			a.begun[next] = read
			go func() { _, _ = read() }()
		}
	}
	return a.begun[number]()
}
