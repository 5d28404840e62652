//go:build cgo

package hsm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/miekg/pkcs11"

	"tidewater.example/ferry/internal/network/identity"
)

// Config says how to reach a token. Errors name its fields as ferry-signer's flags do.
type Config struct {
	Module, Label, PINFile string
	// RefusedFile notes which PINFile the token has refused.
	RefusedFile string
}

// Token is not safe for concurrent use. After a failure it begins again with the module, and reads the PIN again.
type Token struct {
	config  Config
	module  *pkcs11.Ctx
	session pkcs11.SessionHandle
	// pairs is nil unless there is a session.
	pairs map[identity.PublicKey]pair
}

var errPIN = errors.New("the token has refused this PIN")

// Open logs in.
func Open(config Config) (*Token, error) {
	t := &Token{config: config, module: pkcs11.New(config.Module)}
	if t.module == nil {
		return nil, fmt.Errorf("--module %s cannot be loaded as a PKCS#11 library; check it with ldd", config.Module)
	}
	// SoftHSM hides a token for a moment while another process logs in to it.
	err := t.logIn()
	for tries := 1; err != nil && !errors.Is(err, errPIN) && tries < 8; tries++ {
		time.Sleep(rand.N(300 * time.Millisecond))
		err = t.logIn()
	}
	return t, err
}

func (t *Token) logIn() error {
	_ = t.module.Finalize() // It fails if there is nothing to end.
	if err := t.module.Initialize(); err != nil {
		return fmt.Errorf("--module %s does not start; check its own settings: %w", t.config.Module, err)
	}
	slot, err := t.findSlot()
	if err != nil {
		return err
	}
	mechanisms, err := t.module.GetMechanismList(slot)
	if err == nil && !slices.ContainsFunc(mechanisms, func(m *pkcs11.Mechanism) bool { return m.Mechanism == edDSA }) {
		err = errors.New("it has no Ed25519 (CKM_EDDSA)")
	}
	if err == nil {
		t.session, err = t.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION)
	}
	if err != nil {
		return fmt.Errorf("--token %s: %w", t.config.Label, err)
	}
	if info, err := t.module.GetTokenInfo(slot); err != nil {
		return fmt.Errorf("--token %s: %w", t.config.Label, err)
	} else if info.Flags&pkcs11.CKF_USER_PIN_FINAL_TRY != 0 {
		// Each signer of a token tries a wrong PIN once, and several together would lock it.
		return fmt.Errorf("--token %s: one more wrong PIN would lock it, so none is tried: log in once with its "+
			"vendor's tool", t.config.Label)
	}
	if err := t.showPIN(); err != nil {
		return fmt.Errorf("--pin-file %s: %w", t.config.PINFile, err)
	}
	t.pairs = map[identity.PublicKey]pair{}
	return nil
}

func (t *Token) findSlot() (uint, error) {
	slots, err := t.module.GetSlotList(true)
	var labels []string
	var found []uint
	for _, slot := range slots {
		if info, err := t.module.GetTokenInfo(slot); err == nil && info.Label == t.config.Label {
			found = append(found, slot)
		} else if err == nil && info.Label != "" {
			labels = append(labels, info.Label)
		}
	}
	if len(found) != 1 {
		return 0, errors.Join(fmt.Errorf("--token %s: the module has %d tokens with that label, beside %q",
			t.config.Label, len(found), labels), err)
	}
	return found[0], nil
}

// showPIN tries a wrong one only once, through any restart, since a few tries lock a token.
func (t *Token) showPIN() error {
	info, err := os.Stat(t.config.PINFile)
	if err != nil {
		return err
	}
	version := fmt.Sprint(t.config.Label, t.config.PINFile, info.ModTime().UnixNano(), info.Size())
	if refused, _ := os.ReadFile(t.config.RefusedFile); string(refused) == version {
		return fmt.Errorf("%w, which is not tried again until the file is written again", errPIN)
	}
	pin, err := identity.LoadToken(t.config.PINFile)
	if err != nil {
		return err
	} else if pin == "" {
		return errors.New("it is empty")
	}
	err = t.module.Login(t.session, pkcs11.CKU_USER, pin)
	if errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
		return nil
	} else if err != nil && strings.Contains(err.Error(), "CKR_PIN_") {
		return errors.Join(fmt.Errorf("%w: %w", errPIN, err),
			os.WriteFile(t.config.RefusedFile, []byte(version), 0o600))
	}
	return err
}

// inSession tries once more in a new session, since a token forgets its sessions when it restarts. It may then hide
// its keys and give no error, so only a new session shows that it lacks one.
func (t *Token) inSession(do func() error) error {
	if t.pairs != nil && do() == nil {
		return nil
	}
	t.pairs = nil
	if err := t.logIn(); err != nil {
		return err
	}
	return do()
}
