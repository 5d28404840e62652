package postgres_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// A pool stands between a connector and its server. As PgBouncer does, it refuses settings at a session's start.
type pool struct {
	dir string
	// The next connection that asks for the outbox's news, or waits for some, passes nothing more if mute is set.
	mute atomic.Bool
}

const socket = ".s.PGSQL.5432"

func (b *bank) through(p *pool) (flags []string) {
	var err error
	p.dir, err = os.MkdirTemp("", "pool") // A socket's path is short.
	b.Must(err)
	listener, err := net.Listen("unix", filepath.Join(p.dir, socket))
	b.Must(err)
	b.Cleanup(func() { _, _ = listener.Close(), os.RemoveAll(p.dir) })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go p.carry(near, b.server.Dir)
		}
	}()
	return []string{"--database", "user=ferry dbname=postgres default_query_exec_mode=cache_describe host=" + p.dir}
}

func (p *pool) carry(near net.Conn, server string) {
	defer near.Close()
	first, _ := pgproto3.NewBackend(near, near).ReceiveStartupMessage()
	start, ok := first.(*pgproto3.StartupMessage)
	if !ok || start.Parameters["lock_timeout"] != "" {
		return
	}
	far, err := net.Dial("unix", filepath.Join(server, socket))
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
	data, err := start.Encode(nil)
	for buffer, dead := make([]byte, 1<<16), false; err == nil; {
		watches := strings.Contains(string(data), "ferry.news") || strings.Contains(string(data), "ferry.doze")
		if dead = dead || watches && p.mute.Swap(false); !dead {
			_, _ = far.Write(data)
		}
		var n int
		n, err = near.Read(buffer)
		data = buffer[:n]
	}
}

func TestAConnectorWorksThroughAPoolAndLeavesAConnectionThatGoesDead(t *testing.T) {
	b := south(t)
	p := new(pool)
	b.prefix("settle", "ASSERT current_setting('statement_timeout') = '30s';")
	b.connect(b.through(p)...)
	b.exec(insert("a"))
	b.becomes(order, "a")
	p.mute.Store(true)
	b.Until("a connection is dead", func() bool { return !p.mute.Load() })
	b.exec(insert("b"))
	b.becomes(order, "a, b")
}

func TestNoNewsComesFromAStandby(t *testing.T) {
	b := south(t)
	standby := b.server.Backup("--write-recovery-conf")
	standby.Start()
	b.connect("--database", fmt.Sprintf("host=%s,%s user=ferry dbname=postgres", standby.Dir, b.server.Dir))
	const news = "SELECT count(*) FROM ferry.news('asking', 'south/bank', '1:1:')"
	b.exec("INSERT INTO ferry.copies VALUES ('asking', 'another', '')")
	b.is(news, "1")
	// A standby's snapshots list no open transactions, so their rows would pass for seen.
	b.use(standby)
	b.is(news, "during recovery")
}

func TestOutcomesAreWrittenWhileNoneCanBeAnnounced(t *testing.T) {
	b := south(t)
	// This fails an announcement as it commits, as a full queue of notices does.
	b.exec(`CREATE CONSTRAINT TRIGGER jam AFTER DELETE ON ferry.notices INITIALLY DEFERRED
		FOR EACH ROW EXECUTE FUNCTION ferry.forbid('the queue is full')`)
	b.connect()
	listener := b.listen()
	b.exec(insert("a"))
	b.becomes("SELECT count(*) FROM ferry.problems WHERE message ~ 'is full'", "1")
	b.exec(insert("b"))
	b.becomes(order, "a, b")
	b.exec("DROP TRIGGER jam ON ferry.notices")
	for _, want := range []string{"a", "b"} {
		note, err := listener.WaitForNotification(b.Ctx)
		if b.Must(err); note.Payload != want {
			t.Errorf("%s was announced, want %s", note.Payload, want)
		}
	}
	b.becomes(problems, "")
}

func TestAPausedCopyLosesItsSessionsThoughItsLoginTakesAnotherRole(t *testing.T) {
	b := south(t)
	b.exec("CREATE ROLE march LOGIN IN ROLE ferry; ALTER ROLE march SET role = ferry")
	database := b.server.Database() + " user=march"
	p := b.connect("--database", database)
	old := b.show("SELECT id FROM ferry.copies")
	b.start("copy1", "--database", database)
	b.Pause(p)
	b.becomes(fmt.Sprintf("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'ferry %s'", old), "0")
	p.Kill()
}

func TestACallDoesNotWaitForAllItsPairsCommits(t *testing.T) {
	const calls = 1000
	b := south(t)
	b.prefix("commit", "PERFORM pg_sleep(0.2);")
	b.Must(b.connect().Stop())
	// Minutes of commits wait, and have done for long.
	b.exec(`INSERT INTO ferry.incoming SELECT 'south/bank from north/bank lane 0 #' || -n, 'north/bank', 'south/bank',
		0, -n, '{}', '', false, NULL, NULL, 'accept', NULL, NULL, false FROM generate_series(1, $1) n`, calls)
	b.exec(`INSERT INTO ferry.inbox (pair, ordinal, index, verdict, late, came_at)
		SELECT split_part(id, ' #', 1), -index, index, 'executed', false, now() - interval '1 minute'
		FROM ferry.incoming;
		INSERT INTO ferry.pairs (pair, decided, queued) SELECT pair, 0, count(*) FROM ferry.inbox GROUP BY 1`)
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	b.is("SELECT count(*) > 1 FROM ferry.inbox", "true")
}

func TestMoreFailingPairsThanHandsHoldUpNoOther(t *testing.T) {
	t.Parallel()
	plan := ledger("south")
	plan.Services[0].StallLimitMS = 600_000
	b := open(testnet.Start(t, ledger("north"), plan), "south")
	b.exec("INSERT INTO bank.accounts VALUES ('ann', 1000), ('bob', 1000)")
	b.connect()
	b.begin("SELECT FROM bank.accounts WHERE name = 'ann' FOR UPDATE")
	sender := b.Client("north").NewSender()
	for n := range 300 {
		call := payment(uint8(n/2), "ann", 1)
		call.From = []string{"bank", "echo"}[n%2]
		_, err := sender.Send(b.Ctx, call)
		b.Must(err)
	}
	b.becomes("SELECT count(*) >= 256 FROM ferry.problems", "true")
	b.send(payment(255, "bob", 1))("executed")
}

func TestPairsWhoseRowsAreLockedShareHalfOfTheConnections(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (destination, lane) SELECT 'north/bank', generate_series(1, 8)")
	tx := b.begin("SELECT FROM ferry.calls FOR UPDATE")
	b.connect("--connections", "4")
	const failures = " FROM ferry.problems WHERE message ~ 'lock timeout'"
	b.becomes("SELECT count(*)"+failures, "8")
	b.exec("UPDATE ferry.problems SET times = 0")
	b.Until("they have failed again", func() bool {
		b.is("SELECT count(*) <= 2 FROM pg_locks WHERE NOT granted", "true")
		return b.show("SELECT sum(times) >= 8"+failures) == "true"
	})
	b.Must(tx.Commit(b.Ctx))
	b.becomes("SELECT count(index) FROM ferry.calls", "8")
}

func TestAProblemThatIsLockedHoldsUpNoOtherPair(t *testing.T) {
	b := south(t)
	b.exec("CREATE SEQUENCE tries")
	b.prefix("settle", "PERFORM nextval('tries'); RAISE 'never';")
	b.connect()
	b.exec(insert("a"))
	b.becomes(problems, "south/bank to north/echo lane 0 applying")
	id := b.show("SELECT id FROM ferry.copies")
	b.begin("DELETE FROM ferry.problems; SELECT setval('tries', 1)")
	b.Until("the pair has failed again", func() bool {
		b.is("SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'ferry "+id+"'", "true")
		return b.show("SELECT last_value > 2 FROM tries") == "true"
	})
	b.reconnect()
	b.send(payment(0, "bob", 1))("executed")
}

// A check takes as long on a ledger with slow blocks.
func TestACallDoesNotStallWhileItsCopyChecksForARestore(t *testing.T) {
	b := south(t)
	b.OK("admin", "service", "set", "south/bank", "--stall-limit", "5s")
	b.exec(strings.Replace(b.show("SELECT pg_get_functiondef('ferry.note_open_calls'::regproc)"),
		"BEGIN", "BEGIN PERFORM pg_sleep(10);", 1))
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
}

// The other service's check takes as long if its ledger has slow blocks.
func TestACallDoesNotStallWhileAnotherServiceIsCheckedForARestore(t *testing.T) {
	b := south(t)
	b.OK("admin", "service", "set", "south/bank", "--stall-limit", "5s")
	b.exec(`INSERT INTO ferry.services VALUES ('south/other');
		INSERT INTO ferry.copies (id, service, serves, surveying_since) VALUES ('slow', 'south/other', '', 'epoch')`)
	b.connect()
	b.becomes("SELECT checked FROM ferry.copies WHERE id <> 'slow'", "true")
	ends := b.send(payment(0, "bob", 1))
	b.exec("SELECT pg_sleep(10); DELETE FROM ferry.services WHERE name = 'south/other'")
	ends("executed")
}

// A ledger that makes no block never bars them.
func TestACopyIsAtWorkBeforeASlowLedgerHasBarredOldVotes(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec("DELETE FROM ferry.copies")
	call := payment(0, "bob", 1)
	call.Timeout = time.Second
	b.send(call)("rolled_back")
	b.halt("south", true)
	b.connect()
	b.becomes("SELECT verdict FROM ferry.inbox", "rolled_back")
}
