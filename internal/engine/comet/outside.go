package comet

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/signature"
)

const (
	// A signer is tried this often, so that an idle ledger's operator hears of one that has failed.
	probeSignerEvery = 15 * time.Second
	retrySignerAfter = 100 * time.Millisecond
	// A signature that takes lateSignature counts as a failure, though it is still waited for.
	lateSignature = time.Second
)

// outsideKeys are the node's validator keys that a signer keeps. It is safe for concurrent use.
type outsideKeys struct {
	ctx    context.Context
	holder identity.PublicKey
	log    *slog.Logger
	// rehearses says that the real validators have the same keys.
	rehearses bool
	// changed is called when one of them begins or ceases to fail.
	changed func()
	byKey   sync.Map
}

// outsideKey knows whether its signer works. Nothing on the driver may wait long for it.
type outsideKey struct {
	*signer.Key
	all *outsideKeys
	// proof is its proof of possession, once it has made that. tried is closed after the first attempt.
	proof atomic.Pointer[[]byte]
	tried chan struct{}
	// failure is that of its latest signature, or nil.
	failure atomic.Pointer[error]
	failed  wake.Signal
}

// errUnproved is for a key whose signer is still being asked.
var errUnproved = errors.New("its signer has yet to answer")

// proved returns the key of a file once it has signed, unless it is destroyed.
// It waits for the first attempt until ctx ends.
func (o *outsideKeys) proved(ctx context.Context, path string, key *signer.Key) (*outsideKey, error) {
	if o.rehearses {
		key = key.Borrowed()
	}
	found, known := o.byKey.LoadOrStore(identity.Public(key),
		&outsideKey{Key: key, all: o, tried: make(chan struct{}), failed: wake.NewSignal()})
	k := found.(*outsideKey)
	if !known {
		go k.watch(path)
	}
	select {
	case <-k.tried:
	case <-ctx.Done():
	}
	failure := *cmp.Or(k.failure.Load(), &errUnproved)
	if k.proof.Load() == nil || errors.Is(failure, signer.ErrUnknown) {
		return nil, unprovedError{fmt.Errorf("%s: %w", path, failure)}
	}
	return k, nil
}

func (k *outsideKey) watch(path string) {
	ctx, tried := k.all.ctx, sync.OnceFunc(func() { close(k.tried) })
	retry := wake.Backoff{First: retrySignerAfter, Most: 2 * time.Second}
	for ctx.Err() == nil {
		if !netfile.Has(path) {
			tried()
			wake.Sleep(ctx, probeSignerEvery) // It is retired, unless the operator puts it back.
		} else if proof, err := identity.ProveWith(ctx, k, k.all.holder); err != nil {
			tried()
			retry.Wait(ctx)
		} else {
			k.proof.CompareAndSwap(nil, &proof)
			tried()
			retry.Reset()
			select {
			case <-time.After(probeSignerEvery):
			case <-k.failed:
			case <-ctx.Done():
			}
		}
	}
}

// Sign waits out any failure if the message has a place, since consensus may need just this signature to go on.
func (k *outsideKey) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	request := options.(signature.Request)
	for {
		late := time.AfterFunc(lateSignature, func() {
			k.note(fmt.Errorf("the signer has taken over %v", lateSignature))
		})
		signed, err := k.Key.Sign(nil, message, request)
		late.Stop()
		switch {
		case err != nil && request.Context.Err() != nil:
			return nil, err
		case errors.Is(err, signature.ErrContradicts):
			k.all.log.Error("the signer has refused to sign twice: see whether another node uses this key",
				"validator", identity.Public(k), "error", err)
			return nil, err
		}
		if k.note(err); err == nil || request.Place == nil || !wake.Sleep(request.Context, retrySignerAfter) {
			return signed, err
		}
	}
}

func (k *outsideKey) note(err error) {
	if err == nil && k.failure.Swap(nil) != nil {
		k.all.log.Info("the validator's signer works again", "validator", identity.Public(k))
		k.all.changed()
	} else if err != nil && k.failure.Swap(&err) == nil {
		k.all.log.Warn("the validator's signer fails", "validator", identity.Public(k), "error", err)
		wake.Raise(k.failed)
		k.all.changed()
	}
}

// openKeys reads the validator keys at a start. It waits for a signer that is down, since nothing else would sign the
// blocks that the node has left unattested. It passes over a key that the token lacks, which may be a retired one,
// unless the node has no other.
func (n *node) openKeys() error {
	// The start refuses a generation that it cannot read.
	ofState, _ := generation.Read(n.cfg.Disk, n.cfg.stateDir())
	ofData, _ := generation.Read(n.cfg.Disk, n.cfg.DataDir)
	n.keys.outside = &outsideKeys{
		ctx: n.ctx, holder: identity.Public(n.cfg.Key), log: n.cfg.Logger,
		rehearses: ofState.Rehearsal || ofData.Rehearsal,
		changed:   func() { wake.Raise(n.signerChanged) },
	}
	for {
		var waiting, wrong, unknown error
		for _, err := range n.keys.readNew(n.ctx) {
			if _, asked := errors.AsType[unprovedError](err); errors.Is(err, signer.ErrUnknown) {
				unknown = errors.Join(unknown, err)
			} else if asked && !errors.Is(err, signer.ErrHeld) {
				waiting = err
			} else {
				wrong = errors.Join(wrong, err)
			}
		}
		if wrong != nil || waiting == nil && len(n.keys.keys) == 0 {
			return errors.Join(wrong, unknown)
		} else if waiting == nil {
			return nil
		}
		if n.cfg.Waiting != nil {
			n.cfg.Waiting(waiting.Error())
		}
		if !wake.Sleep(n.ctx, retrySignerAfter) {
			return n.ctx.Err()
		}
	}
}

// unprovedError is for a sound file, whose key has not signed.
type unprovedError struct{ error }

func (e unprovedError) Unwrap() error { return e.error }

func isOutside(key crypto.Signer) bool {
	_, is := key.(*outsideKey)
	return is
}

// isMute reports whether the key of the node's seat fails.
func (s *shared) isMute() bool {
	key, outside := s.seatedKey().(*outsideKey)
	return outside && key.failure.Load() != nil
}

// seatedKey is nil unless the node has a seat.
func (s *shared) seatedKey() crypto.Signer {
	if key := s.seatKey.Load(); key != nil {
		return *key
	}
	return nil
}

// withKey runs sign, and then on the driver what that returns. An outside key's runs apart, and only until ctx ends.
func (n *node) withKey(ctx context.Context, key crypto.Signer, sign func() (then func())) {
	if !isOutside(key) {
		sign()()
		return
	}
	n.workers.Go(func() {
		then := sign()
		n.post(ctx, func() error { then(); return nil })
	})
}
