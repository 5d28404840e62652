package signing

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/signature"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestMarksAllowOneMessageInEachPlaceThroughARestart(t *testing.T) {
	dir, key, other := t.TempDir(), identity.PublicKey{1}, identity.PublicKey{2}
	marks := must(OpenMarks(dir))
	id, top := marks.ID, uint64(keptHeights+10)
	if _, err := OpenMarks(dir); err == nil {
		t.Fatal("two signers have one state")
	}
	for _, c := range []struct {
		key             identity.PublicKey
		series, message string
		height, step    uint64
		allowed         bool
	}{
		{key, "a", "x", 9, 1, true}, {key, "a", "x", 9, 1, true}, {key, "a", "y", 9, 1, false},
		{key, "a", "y", 9, 2, true}, {key, "b", "y", 9, 1, true}, {other, "a", "y", 9, 1, true},
		{key, "a", "x", 10, 1, true}, {key, "a", "y", 9, 1, false},
		// Height 9 is then forgotten, and nothing can be said of it.
		{key, "a", "x", top, 1, true}, {key, "a", "y", 9, 1, false}, {key, "a", "x", 9, 1, false},
		{key, "a", "y", 10, 1, false}, {key, "a", "x", 10, 1, true}, {key, "a", "y", 11, 1, true},
	} {
		err := marks.Note(c.key, signature.Place{Series: c.series, Height: c.height, Step: c.step}, []byte(c.message))
		if c.allowed && err != nil || !c.allowed && !errors.Is(err, signature.ErrContradicts) {
			t.Errorf("%+v: %v", c, err)
		}
		_ = marks.Close()
		marks = must(OpenMarks(dir))
	}
	if _ = marks.Close(); marks.ID != id || os.Remove(filepath.Join(dir, marksFile)) != nil {
		t.Errorf("the ID went from %s to %s", id, marks.ID)
	}
	marks = must(OpenMarks(dir))
	if _ = marks.Close(); marks.ID == id {
		t.Error("a signer that has lost its marks keeps its ID")
	}
}

// fakeToken has one key. Each of its requests first calls step.
type fakeToken struct {
	Token
	key    ed25519.PrivateKey
	labels *sync.Map
	step   func()
}

func (f fakeToken) Label(_ identity.PublicKey, private bool) (string, error) {
	f.step()
	label, _ := f.labels.LoadOrStore(private, "")
	return label.(string), nil
}

func (f fakeToken) SetLabel(_ identity.PublicKey, private bool, label string) error {
	f.step()
	f.labels.Store(private, label)
	return nil
}

func (f fakeToken) Sign(_ identity.PublicKey, message []byte) ([]byte, error) {
	return ed25519.Sign(f.key, message), nil
}

func TestOfSignersThatTakeAKeyAtOnceOneWinsAtMost(t *testing.T) {
	const signers = 3
	wins := 0
	for seed := range uint64(3000) {
		labels, winners, paused := new(sync.Map), map[int]bool{}, make(chan bool)
		var running []chan struct{}
		for i := range signers {
			turn := make(chan struct{})
			running = append(running, turn)
			s := &server{marks: &Marks{ID: fmt.Sprint(i)}, won: map[identity.PublicKey]bool{}}
			s.token = fakeToken{labels: labels, step: func() { paused <- true; <-turn }}
			go func() {
				<-turn
				for range 2 {
					if s.hold(identity.PublicKey{}, true) == nil {
						winners[i] = true
					}
				}
				paused <- false
			}()
		}
		for order := rand.New(rand.NewPCG(seed, 0)); len(running) > 0; {
			at := order.IntN(len(running))
			if running[at] <- struct{}{}; !<-paused {
				running = append(running[:at], running[at+1:]...)
			}
		}
		if wins += len(winners); len(winners) > 1 {
			t.Fatalf("seed %d: the winners are %v", seed, winners)
		}
	}
	if wins == 0 {
		t.Error("none ever wins")
	}
}

// serve returns the outside key of a token, and Serve's end.
func serve(t *testing.T, public identity.PublicKey, token Token) (*signer.Key, <-chan error) {
	dir, ended := must(os.MkdirTemp("", "s")), make(chan error, 1)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	t.Setenv(string(signer.Admin), dir+"/socket")
	listener, marks := must(Listen(dir+"/socket")), must(OpenMarks(dir))
	go func() { ended <- Serve(t.Context(), listener, token, marks, slog.New(slog.DiscardHandler)) }()
	must(0, identity.WriteSecret(dir+"/key", signer.Admin.File(public)))
	return must(signer.Load(dir + "/key")).(*signer.Key), ended
}

func TestAWrongSignatureGoesNoFurther(t *testing.T) {
	token := fakeToken{key: identity.NewKey(), labels: new(sync.Map), step: func() {}}
	key, _ := serve(t, identity.Public(identity.NewKey()), token)
	if _, err := signature.By(t.Context(), key, []byte("a")); err == nil || !strings.Contains(err.Error(), "wrong") {
		t.Errorf("got %v", err)
	}
}

func TestAModuleThatHangsAtTheStartEndsItsSigner(t *testing.T) {
	usual := hungAfter
	hungAfter = 1
	defer func() { hungAfter = usual }()
	if err := Patiently(t.Context(), func() error { select {} }); !errors.Is(err, ErrHung) {
		t.Errorf("got %v", err)
	}
}

func TestATokenThatHangsEndsItsSigner(t *testing.T) {
	usual := hungAfter
	hungAfter = 1
	defer func() { hungAfter = usual }()
	key, ended := serve(t, identity.PublicKey{}, fakeToken{labels: new(sync.Map), step: func() { select {} }})
	if _, err := signature.By(context.Background(), key, nil); err == nil || !errors.Is(<-ended, ErrHung) {
		t.Errorf("got %v", err)
	}
}

func TestACopyOfASignersStateSignsNothingThatContradictsIt(t *testing.T) {
	token := fakeToken{key: identity.NewKey(), labels: new(sync.Map), step: func() {}}
	sign := func(dir string, height uint64, message string) error {
		s := &server{token: token, marks: must(OpenMarks(dir)), won: map[identity.PublicKey]bool{}}
		place := &signature.Place{Series: "a", Height: height}
		_, err := s.sign(signer.Message{Key: identity.Public(token.key), Place: place, Bytes: []byte(message)})
		return errors.Join(err, s.marks.Close())
	}
	own, copied := t.TempDir(), t.TempDir()
	must(0, errors.Join(sign(own, 1, "x"), os.CopyFS(copied, os.DirFS(own)), sign(own, 2, "x")))
	if err := sign(own, 2, "y"); !errors.Is(err, signature.ErrContradicts) {
		t.Fatalf("the signer itself gave %v", err)
	}
	var wrong error
	if sign(copied, 2, "y") == nil {
		wrong = errors.New("the key has signed two messages in one place")
	}
	openbug.Shows(t, "A copy of a signer's state can sign twice", wrong)
}
