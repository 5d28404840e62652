//go:build linux

package signing_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/hsmtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) {
	buckettest.UseCredentials()
	testnet.Main(m, nil)
}

// member is port, with all its keys in an HSM and a signer for each node. It runs beside the member bank.
type member struct {
	*testnet.Operator
	hsm *hsmtest.HSM
	// maker is the admin's signer for the validators' token.
	admin, maker *hsmtest.Signer
	signers      []*hsmtest.Signer
	nodes        []string
}

func found(t *testing.T, validators int, flags ...string) *member {
	t.Parallel()
	m := &member{Operator: testnet.New(t), hsm: hsmtest.New(t, "admins", "validators")}
	t.Cleanup(m.LogOnFailure)
	m.OK(append([]string{"member", "init", "bank", "--relays", "1"}, testnet.Quick...)...)
	m.admin, m.maker = m.hsm.Signer("admin", "admins").Start(), m.hsm.Signer("maker", "validators").Start()
	for i := range validators {
		m.nodes = append(m.nodes, fmt.Sprint("port.node", i))
		m.signers = append(m.signers, m.hsm.Signer(fmt.Sprint(i), "validators").Start())
	}
	m.Env = func(process string) []string {
		for i, node := range m.nodes {
			if node == process {
				return []string{"FERRY_VALIDATOR_SIGNER=" + m.signers[i].Socket}
			}
		}
		if process != "" {
			return nil
		}
		return []string{"FERRY_SIGNER=" + m.admin.Socket, "FERRY_VALIDATOR_SIGNER=" + m.maker.Socket}
	}
	m.OK(append([]string{
		"member", "init", "port", "--engine", "comet", "--validators", fmt.Sprint(validators), "--relays", "0",
	}, flags...)...)
	m.OK("member", "assemble", m.Layout.Dir+"/port.member.toml", m.Layout.Dir+"/bank.member.toml")
	m.Start()
	m.Eventually("call port/echo bank/echo --key first", "executed")
	return m
}

// load makes calls on four lanes until the test ends. Each must be executed once, in its turn. progress returns once
// every lane has had further ones.
func (m *member) load() (progress func(), stop func()) {
	token, err := identity.LoadToken(m.Layout.Token("port", netfile.AppToken))
	m.Must(err)
	c, err := client.Open(m.Layout.File, "port", token)
	m.Must(err)
	var done [4]atomic.Uint64
	var stopped atomic.Bool
	var lanes sync.WaitGroup
	for lane := range done {
		lanes.Go(func() {
			for index := uint64(1); !stopped.Load(); index++ {
				payload := fmt.Sprint(lane, "-", index)
				status, err := c.Call(m.Context(),
					client.Call{From: "echo", To: "bank/echo", Lane: uint8(lane + 1), Payload: []byte(payload)})
				if m.Context().Err() != nil {
					return
				} else if err != nil || status.Index != index || string(status.Result) != payload ||
					status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
					m.Errorf("call %s: %v, %v", payload, status, err)
					return
				}
				done[lane].Store(index)
			}
		})
	}
	m.Cleanup(func() { lanes.Wait(); c.Close() })
	return func() {
		m.Helper()
		for lane := range done {
			want, deadline := done[lane].Load()+2, time.Now().Add(2*time.Minute)
			for ; done[lane].Load() < want; time.Sleep(10 * time.Millisecond) {
				if m.Failed() || time.Now().After(deadline) {
					m.Fatal("the calls do not go on")
				}
			}
		}
	}, func() { stopped.Store(true); lanes.Wait() }
}

func (m *member) logOf(process string) string {
	log, _ := os.ReadFile(m.Layout.Log(process))
	return string(log)
}

func (m *member) awaitLog(process, text string, count int) {
	m.Helper()
	for deadline := time.Now().Add(2 * time.Minute); strings.Count(m.logOf(process), text) < count; {
		if time.Sleep(20 * time.Millisecond); time.Now().After(deadline) {
			m.Fatalf("%s never logs %q", process, text)
		}
	}
}

func bucket(t *testing.T) []string {
	bucket, err := buckettest.Start(t.TempDir(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bucket.Close)
	return []string{"--archive", bucket.URL}
}

func TestSignersThatDieOrHangCostOnlyTime(t *testing.T) {
	m := found(t, 4, bucket(t)...)
	progress, stop := m.load()
	progress()

	t.Log("one hangs, and another dies in its place")
	m.Must(m.signers[0].Process.Signal(syscall.SIGSTOP))
	m.Eventually("doctor", `not signing: ["port.node0"]`)
	for range 16 {
		progress()
	}
	if said, _, _ := m.Try("doctor"); strings.Contains(said, "slow archive: port.node0") {
		t.Errorf("doctor blames the archive:\n%s", said)
	}
	m.Must(m.signers[0].Process.Signal(syscall.SIGCONT))
	m.signers[1].Kill()
	progress()
	m.signers[1].Start()

	t.Log("all fail at once, at ever other points of a block")
	for round := range 6 {
		for _, s := range m.signers {
			if round%2 == 0 {
				s.Kill()
			} else {
				m.Must(s.Process.Signal(syscall.SIGSTOP))
			}
		}
		time.Sleep(time.Duration(round) * 700 * time.Millisecond)
		for _, s := range m.signers {
			if round%2 == 0 {
				s.Start()
			} else {
				m.Must(s.Process.Signal(syscall.SIGCONT))
			}
		}
		progress()
	}

	t.Log("every node and signer dies, and the nodes come back first")
	for i, node := range m.nodes {
		m.signers[i].Kill()
		m.Group.Process(node).Kill()
	}
	for i, node := range m.nodes {
		warned := strings.Count(m.logOf(node), "signer fails")
		_, err := m.Group.Restart(node)
		m.Must(err)
		m.awaitLog(node, "signer fails", warned+1)
		defer func() {
			if log := m.logOf(node); strings.Contains(log, "sign twice") || strings.Contains(log, "conflicting") {
				t.Errorf("node %d has tried to sign twice", i)
			}
		}()
	}
	for _, s := range m.signers {
		s.Start()
	}
	progress()
	stop()
	m.Succeeds("doctor")
}

func TestEveryKeyIsReplacedInItsTokenUnderLoad(t *testing.T) {
	m := found(t, 4, bucket(t)...)
	progress, stop := m.load()
	former := m.Network().Ledger("port").Validators
	m.OK("admin", "rotate", "port")
	progress()
	m.OK("admin", "rekey", "port")
	m.OK("member", "publish", "port", "--new-key")
	m.OK("admin", "token", "create", "port", "after", "--services", "echo")
	progress()
	stop()
	for _, node := range m.nodes {
		m.awaitLog(node, "validator set", 2)
	}
	m.awaitKeys("the retired keys are destroyed", func(keys string) bool {
		return strings.Count(keys, "\n") == 4 && strings.Count(keys, "held by") == 4 &&
			!strings.Contains(keys, former[0].String())
	})
	m.Must(filepath.WalkDir(m.Layout.Keys, func(path string, _ fs.DirEntry, err error) error {
		file, _ := os.ReadFile(path)
		if name := strings.TrimPrefix(path, m.Layout.Keys); strings.Contains(string(file), "PRIVATE KEY") &&
			strings.Contains(name, "/port") && filepath.Base(name) != "identity.key" {
			t.Errorf("%s has a private key", name)
		}
		return err
	}))

	t.Log("without its signer, no command puts a key in a file instead")
	m.admin.Kill()
	m.Expect("admin rekey port", 1, "FERRY_SIGNER", "does not answer")
	m.Env = nil
	m.Expect("admin rekey port", 1, "$FERRY_SIGNER must name")
	m.Expect("member key port.node0", 1, "$FERRY_VALIDATOR_SIGNER must name")
}

const lone = "port.node0"

// startAlone starts a lone node with nothing that could tell it of a later block.
func (m *member) startAlone() {
	m.Start(lone)
	m.Succeeds("proceed port --without bank")
}

// goBack lets a lone node make a change, and then puts a copy from before that in its place. The copy has all that the
// node had, on a machine that remembers nothing.
func (m *member) goBack() {
	m.Stop("bank.node0", "bank.gateway0", "port.gateway0", lone)
	copies, dirs := m.TempDir(), []string{m.Layout.NodeData(lone), m.Layout.ProcessKeys(lone)}
	for i, dir := range dirs {
		m.Must(exec.Command("cp", "-a", dir, fmt.Sprint(copies, "/", i)).Run())
	}
	m.startAlone()
	m.Succeeds("admin token create port one --services echo")
	m.Stop(lone)
	for i, dir := range dirs {
		m.Must(os.RemoveAll(dir))
		m.Must(os.Rename(fmt.Sprint(copies, "/", i), dir))
	}
	for _, trace := range testnet.Traces(m.Network().Ledger("port").Nodes[0].Key) {
		m.Must(os.Remove(trace))
	}
}

// With its key in a file, the copy forks the ledger.
func TestACopyOfANodeSignsNothingThatContradictsIt(t *testing.T) {
	m := found(t, 1)
	m.goBack()
	m.startAlone()
	m.Expect("admin token create port two --services echo --wait 5s", 1)
	m.awaitLog(lone, "refused to sign twice", 1)
	m.Stop(lone)

	t.Log("a signer of its own does not help it")
	key := m.Network().Ledger("port").Validators[0].String()
	first := m.signers[0]
	m.maker.Kill()
	m.maker = m.hsm.Signer("second", "validators").Start()
	m.Expect("ledger "+lone, 1, "another ferry-signer holds the key", "ferry-signer adopt "+key)
	m.maker.Run("adopt", key)
	m.signers[0], m.maker = m.maker, first
	m.Expect("ledger "+lone, 1, "another ferry-signer holds the key")
	m.startAlone()
	m.Succeeds("admin token create port three --services echo")
}

func TestARestoredLedgerSignsAgainInItsNextGeneration(t *testing.T) {
	m := found(t, 1)
	m.goBack()
	m.maker = m.signers[0]
	m.OK("vouch", "port", "--old-validators-gone")
	m.startAlone()
	m.Succeeds("admin token create port kept --services echo")
}

func TestARehearsalTakesNoKeyFromTheRealSigner(t *testing.T) {
	m := found(t, 1)
	m.goBack()
	first, copies, dirs := m.signers[0], m.TempDir(), []string{m.Layout.NodeData(lone), m.Layout.ProcessKeys(lone)}
	for i, dir := range dirs {
		m.Must(exec.Command("cp", "-a", dir, fmt.Sprint(copies, "/", i)).Run())
	}
	m.maker.Kill()
	m.maker = m.hsm.Signer("rehearsal", "validators").Start()
	m.signers[0] = m.maker
	m.OK("vouch", "port", "--rehearsal")
	m.Start(lone)
	m.Succeeds("admin token create port drill --services echo")
	m.Stop(lone)

	for i, dir := range dirs {
		m.Must(os.RemoveAll(dir))
		m.Must(os.Rename(fmt.Sprint(copies, "/", i), dir))
	}
	m.signers[0], m.maker = first, first
	m.OK("vouch", "port", "--old-validators-gone")
	m.startAlone()
	m.Succeeds("admin token create port kept --services echo")
}

func TestAWrongSettingIsNamedBeforeASignerServes(t *testing.T) {
	t.Parallel()
	hsm := hsmtest.New(t, "keys")
	s, wrong := hsm.Signer("a", "keys"), filepath.Join(hsm.Dir, "wrong")
	refuses := func(flags string, want ...string) {
		t.Helper()
		said, err := s.Command(strings.Fields("serve " + flags)...).CombinedOutput()
		for _, text := range want {
			if err == nil || !strings.Contains(string(said), text) {
				t.Errorf("%s: %v, and no %q in %s", flags, err, text, said)
			}
		}
	}
	_ = os.WriteFile(wrong, []byte("135790"), 0o600)
	refuses("--module "+wrong, "--module")
	refuses("--token lost", "--token lost", `"keys"`)
	refuses("--pin-file /none", "--pin-file")
	refuses("--pin-file "+wrong, "--pin-file", "CKR_PIN_INCORRECT")
	refuses("--pin-file "+wrong, "not tried again")
	refuses("--state "+wrong+"/state", "--state")
	refuses("--socket /none/socket", "--socket")
	s.Start()
	refuses("", "another ferry-signer is using")
	refuses("--state "+hsm.Dir+"/other", "another program listens")
}

func TestFerryItselfHasNoPKCS11(t *testing.T) {
	t.Parallel()
	listed, err := exec.Command("go", "list", "-deps", "tidewater.example/ferry/cmd/ferry").Output()
	if err != nil || strings.Contains(string(listed), "pkcs11") || !strings.Contains(string(listed), "network/signer") {
		t.Errorf("%v\n%s", err, listed)
	}
}
