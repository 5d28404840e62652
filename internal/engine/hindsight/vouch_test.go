package hindsight

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
)

// machine is a node with a watermark, and with a trace in memory.
type machine struct {
	*node
	trace string
}

func onMachine(t *testing.T, test func(*machine)) {
	onNode(t, func(n *node) {
		m := &machine{node: n}
		m.forget()
		m.signUpTo(n.tip.Height)
		test(m)
	})
}

// forget is a boot, or a new container.
func (m *machine) forget() { m.trace = filepath.Join(m.t.TempDir(), "trace") }

func (m *machine) vouch() {
	m.check(Vouch(m.disk, "/", watermark.Word{TimeMs: ago(0), Marked: m.tip.Marked}, m.trace))
}

// signUpTo opens the watermark as an engine does, and marks a block.
func (m *machine) signUpTo(height uint64) {
	recalled, err := recall(m.disk, "/")
	m.check(err)
	signed, err := watermark.Open(m.disk, "/watermark", true)
	m.check(err)
	m.tip.Start, err = signed.Trace(m.trace, recalled.Word)
	m.check(err)
	m.check(signed.Advance(watermark.Mark{Height: height}))
	m.check(signed.Close())
	m.tip.Height, m.tip.Marked = height, height
}

func (m *machine) start(sources ...Source) Finding {
	m.signUpTo(m.tip.Height)
	found, _ := m.node.start(sources...)
	return found
}

func deadPeer() Source { return of("customs", 1, showing("dead", never)) }

func TestAnOperatorsWordCoversOnlyTheBlocksAndTheDataOfItsTime(t *testing.T) {
	onMachine(t, func(m *machine) {
		misled := showing("misled", 0, m.block(50, ago(time.Second)))
		m.start(misled)
		m.vouch()
		// The second start is a remembered one, for which one member answers.
		for _, other := range []Source{misled, of("bank", 1, misled)} {
			if found := m.start(other, deadPeer()); found.Proof != nil || found.Awaited != "" {
				m.t.Fatalf("%+v", found)
			}
		}
		m.signUpTo(9)
		m.forget()
		if found := m.start(misled, deadPeer()); found.Proof != nil || found.Awaited == "" {
			m.t.Errorf("a block later: %+v", found)
		}
		if found := m.start(showing("sound", 0, m.block(10, ago(0)))); found.Proof == nil {
			m.t.Error("a block made since did not stop it")
		}
	})
}

func TestAnOperatorsWordDoesNotCoverABackupThatHasIt(t *testing.T) {
	for name, meanwhile := range map[string]func(*machine){
		"the machine remembers a later block":   func(m *machine) { m.signUpTo(9) },
		"it ran on, and has a new container":    func(m *machine) { m.signUpTo(9); m.forget() },
		"it ran elsewhere, and an hour is gone": func(*machine) { time.Sleep(time.Hour) },
		"it has booted since the word":          (*machine).forget,
	} {
		onMachine(t, func(m *machine) {
			m.vouch()
			backup, tip := m.disk.CrashClone(vfs.CrashCloneCfg{}), m.tip
			meanwhile(m)
			time.Sleep(time.Minute)
			m.disk, m.tip = backup, tip
			slow := showing("slow", time.Minute/2, m.block(9, ago(0)))
			if found := m.start(of("customs", 1, slow)); found.Proof == nil {
				m.t.Errorf("%s, and it went on: %+v", name, found)
			}
		})
	}
}

func TestAWordThatWasGivenElsewhereDisownsBlocksAndEndsNoWait(t *testing.T) {
	onMachine(t, func(m *machine) {
		misled := showing("misled", 0, m.block(50, ago(time.Second)))
		m.check(Heed(m.disk, "/", watermark.Word{TimeMs: ago(0), Marked: m.tip.Marked}))
		if found := m.start(misled, deadPeer()); found.Proof != nil || found.Awaited == "" {
			m.t.Errorf("%+v", found)
		}
	})
}

func TestAnOperatorsWordDisownsFalseBlocksThatAreDatedAhead(t *testing.T) {
	onMachine(t, func(m *machine) {
		misled := []Source{
			showing("customs", 0, m.block(50, ago(-24*time.Hour))), showing("bank", 0, m.block(40, ago(-23*time.Hour))),
		}
		if m.start(misled...).Proof == nil {
			m.t.Fatal("they did not stop it")
		}
		m.vouch()
		m.vouch()
		// A true block of their heights is dated before them, and still counts.
		sound := showing("sound", 0, m.block(9, ago(-time.Second)))
		for _, when := range []string{"at once", "once the clock has passed them"} {
			if found := m.start(misled...); found.Proof != nil {
				m.t.Errorf("%s: %s", when, found.Proof.Explain(m.tip.Height))
			}
			time.Sleep(48 * time.Hour)
		}
		if found := m.start(append(misled, sound)...); found.Proof == nil || found.Proof.Height != 9 {
			m.t.Errorf("beside a block made since: %+v", found)
		}
	})
}

func TestAnOperatorsWordOutlastsARestartOfANodeThatHasLostItsWatermark(t *testing.T) {
	onNode(t, func(n *node) {
		m := &machine{node: n}
		m.forget()
		m.tip.Marked = 0
		m.vouch()
		backup := m.disk.CrashClone(vfs.CrashCloneCfg{})
		awaited := func() string {
			tip := m.tip
			m.signUpTo(0)
			m.tip.Height = tip.Height
			found, _ := m.node.start(deadPeer())
			return found.Awaited
		}
		for range 2 {
			if why := awaited(); why != "" {
				m.t.Fatal(why)
			}
		}
		m.signUpTo(9)
		if m.disk, m.tip.Height = backup, 8; awaited() == "" {
			m.t.Error("it was put back after it had signed, and went on")
		}
	})
}

func TestAFoundersWordLastsUntilTheFirstBlock(t *testing.T) {
	onNode(t, func(n *node) {
		m := &machine{node: n}
		m.forget()
		m.check(watermark.Word{}.Issue(m.trace))
		m.tip.Height = 0
		for range 2 {
			if found := m.start(deadPeer()); found.Awaited != "" {
				m.t.Fatal(found.Awaited)
			}
		}
		m.signUpTo(1)
		m.check(os.Remove(m.trace))
		if m.disk, m.tip.Height = vfs.NewCrashableMem(), 0; m.start(deadPeer()).Awaited == "" {
			m.t.Error("it has lost its disk, and starts again from nothing")
		}
	})
}
