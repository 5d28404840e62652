package broker_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func sized(name string, size uint64) document.Ref {
	return document.Ref{ID: brokertest.Document(name).ID, Size: size}
}

func several(name string, count int) (refs document.Refs) {
	for i := range count {
		refs = append(refs, sized(fmt.Sprint(name, i), 1))
	}
	return refs
}

func setQuota(l *brokertest.Ledger, peer string, bytes uint64) {
	l.Admin(registry.Change{SetDocumentQuota: &registry.DocumentQuota{Peer: peer, Bytes: bytes}})
}

func setPeriod(l *brokertest.Ledger, service string, keep time.Duration) {
	l.Admin(registry.Change{SetDocumentPeriod: &registry.DocumentPeriod{Service: service, KeepMs: keep.Milliseconds()}})
}

func recordAt(l *brokertest.Ledger, service string, ref document.Ref) *ledgerv1.DocumentsResponse {
	return l.Documents(&ledgerv1.DocumentsRequest{Service: service, Id: ref.ID[:]})
}

// pass moves every clock on.
func (o offices) pass(d time.Duration) {
	for _, l := range o.all {
		l.Env.Time = l.Env.Time.Add(d)
	}
}

// expectKept lets a gateway ask for what is due, once, and then checks a copy.
func (o offices) expectKept(l *brokertest.Ledger, service string, ref document.Ref, want bool) {
	o.Helper()
	for _, due := range l.Documents(&ledgerv1.DocumentsRequest{ExpiredByUnixMs: l.Env.Time.UnixMilli()}).Expired {
		l.Do(txn.Op{Kind: txn.Document, Action: txn.Expire, Service: due})
	}
	if record := recordAt(l, service, ref); record.Held != want {
		o.Fatalf("%s has the record %v", l.Name, record)
	}
}

func (o offices) expectWants(l *brokertest.Ledger, want ...document.Ref) {
	o.Helper()
	var got document.Refs
	for _, w := range wantsOf(l) {
		got = append(got, document.Ref{ID: document.ID(w.Id), Size: w.Size})
	}
	if !slices.Equal(got, want) {
		o.Fatalf("%s wants %v, and not %v", l.Name, got, want)
	}
}

func (o offices) verdicts(block brokertest.Block) (all []event.Verdict) {
	for verdict, err := range event.Verdicts(block.Events.Verdicts) {
		if err != nil {
			o.Fatal(err)
		}
		all = append(all, verdict)
	}
	return all
}

// accepting is a worker's vote.
func accepting(caller string, index uint64, refs ...document.Ref) txn.Op {
	return txn.Op{
		Kind: txn.Vote, Service: broker.Worker, Peer: txn.AddressOf(caller), Index: index, Accept: true,
		Round: txn.Shift(1 << 32).Round(0), Attachments: document.ListsOf(refs),
	}
}

// ask has a service of port call a ledger's worker, whose result has some documents.
func (o offices) ask(service string, callee *brokertest.Ledger, refs ...document.Ref) {
	o.Helper()
	call := attaching(fmt.Sprint("ask", o.port.Env.Height), callee.Name+"/worker")
	call.Service = service
	index := o.port.Do(call)[0].Index
	o.exchange()
	o.expect(callee, accepting("port/"+service, index, refs...), event.Done)
	o.exchange()
}

// deliver has port's echo send documents, which arrive.
func (o offices) deliver(to *brokertest.Ledger, refs ...document.Ref) {
	o.port.Do(attaching(fmt.Sprint("deliver", o.port.Env.Height), to.Name+"/echo", refs...))
	o.exchange()
	o.bring(to)
}

func TestA5APeriodLeavesOutTimeThatNobodySawPass(t *testing.T) {
	for _, jump := range []func(*brokertest.Ledger, time.Duration){leap, restart} {
		o := newOffices(t, nil)
		setPeriod(o.port, broker.Echo, 90*time.Hour)
		o.deliver(o.customs, bill)
		jump(o.port, year)
		o.pass(89 * time.Hour)
		o.expectKept(o.port, broker.Echo, bill, true)
		o.pass(time.Hour)
		o.expectKept(o.port, broker.Echo, bill, false)
	}
}

func TestA5APeriodIsNotDatedByAClockThatIsBehind(t *testing.T) {
	o := newOffices(t, nil)
	setPeriod(o.customs, broker.Echo, time.Hour)
	o.customs.Env.Clock = o.customs.Env.Time.Add(-year)
	if o.deliver(o.customs, bill); o.customs.View().AlarmMs() == 0 {
		t.Error("a ledger that is ahead would rest, and its period with it")
	}
	o.customs.Env.Clock = o.customs.Env.Clock.Add(year + time.Minute)
	o.customs.Step()
	o.expectKept(o.customs, broker.Echo, bill, true)
}

func TestA5AnIdleLedgerIsAskedToNoteTheTime(t *testing.T) {
	o := newOffices(t, nil)
	setPeriod(o.port, broker.Echo, year)
	o.deliver(o.customs, bill)
	o.expectKept(o.port, broker.Echo, bill, true)
	for wait, want := range map[time.Duration]int{59 * time.Minute: 0, time.Hour: 1} {
		request := &ledgerv1.DocumentsRequest{ExpiredByUnixMs: o.port.Env.Time.Add(wait).UnixMilli()}
		if due := o.port.Documents(request).Expired; len(due) != want {
			t.Errorf("after %v the services %v are due", wait, due)
		}
	}
}

func TestA5ADocumentInConstantUseDelaysNoOthersErasure(t *testing.T) {
	o := newOffices(t, nil)
	setPeriod(o.port, broker.Echo, 10*time.Hour)
	standard := several("terms", limit.Attachments)
	for range 70 {
		o.deliver(o.customs, standard...)
	}
	o.deliver(o.customs, scan)
	o.pass(9 * time.Hour)
	o.deliver(o.customs, standard...)
	o.pass(time.Hour)
	o.expectKept(o.port, broker.Echo, scan, false)
	o.expectKept(o.port, broker.Echo, standard[0], true)
}

func TestA5APeriodRunsFromAResultThatHasYetToBeFetched(t *testing.T) {
	o := newOffices(t, nil)
	setPeriod(o.port, broker.Echo, time.Hour)
	o.ask(broker.Echo, o.customs, bill)
	o.bring(o.port)
	o.deliver(o.customs, scan)
	o.pass(50 * time.Minute)
	o.ask(broker.Echo, o.customs, bill, scan)
	for range 2 { // The first arrival is late for the first period.
		o.pass(50 * time.Minute)
		o.expectKept(o.port, broker.Echo, bill, true)
		o.expectKept(o.port, broker.Echo, scan, true)
		if arrivals := o.port.Arrivals(); arrivals != nil {
			o.port.Do(arrivals...)
		}
	}
	o.pass(10 * time.Minute)
	o.expectKept(o.port, broker.Echo, bill, false)
	o.expectKept(o.port, broker.Echo, scan, false)
}

func TestA5ResultsThatOnlyNameADocumentCannotKeepItForGood(t *testing.T) {
	o := newOffices(t, nil)
	setPeriod(o.port, broker.Echo, time.Hour)
	o.deliver(o.customs, bill)
	for _, kept := range []bool{true, false} {
		o.ask(broker.Echo, o.all[2], bill)
		o.pass(4 * 24 * time.Hour)
		o.expectKept(o.port, broker.Echo, bill, kept)
	}
}

func TestA5ACallThatOnlyNamesADocumentKeepsItFromNothing(t *testing.T) {
	o := newOffices(t, nil)
	setPeriod(o.customs, broker.Echo, time.Hour)
	o.deliver(o.customs, bill, scan)
	o.pass(59 * time.Minute)
	o.all[2].Do(attaching("overheard", "customs/echo", bill), attaching("too", "customs/echo", scan))
	o.exchange()
	o.expect(o.customs, onDocument(txn.Erase, broker.Echo, bill), event.Done)
	o.pass(time.Minute)
	o.expectKept(o.customs, broker.Echo, scan, false)
	o.exchange()
	if got := o.all[2].Outcomes(); len(got) != 3 || string(got[1].Result)+string(got[2].Result) !=
		"document_eraseddocument_erased" {
		t.Errorf("bank has the outcomes %v", got)
	}
}

func TestA5ACallKeepsADocumentThatItsPeerHasShownBefore(t *testing.T) {
	o := newOffices(t, nil)
	setQuota(o.customs, "port", bill.Size)
	o.deliver(o.customs, bill)
	o.port.Do(attaching("again", "customs/echo", bill))
	o.exchange()
	o.expect(o.customs, onDocument(txn.Erase, broker.Echo, bill), event.InUse)
	o.bring(o.customs)
	o.expectOutcome("again", contract.Executed, "again")
}

func TestA5ACallThatWaitsForRoomKeepsADocumentThatItsPeerThenBrings(t *testing.T) {
	o := newOffices(t, nil)
	setQuota(o.customs, "port", bill.Size)
	first, second := attaching("first", "customs/echo", bill), attaching("second", "customs/echo", bill)
	o.port.Do(first, second)
	o.exchange()
	w := wantsOf(o.customs)[0]
	arrived := onDocument(txn.Arrived, broker.Echo, bill)
	arrived.Index = w.Number
	o.customs.Do(arrived)
	o.expectWants(o.customs, bill) // The second call is open.
	o.expect(o.customs, onDocument(txn.Erase, broker.Echo, bill), event.InUse)
	setPeriod(o.customs, broker.Echo, time.Second)
	o.pass(2 * time.Second)
	o.expectKept(o.customs, broker.Echo, bill, true)
	o.bring(o.customs)
	o.expectOutcome("second", contract.Executed, "second")
	o.expect(o.customs, onDocument(txn.Erase, broker.Echo, bill), event.Done)
}

func strayed(peer string, ref document.Ref) txn.Op {
	op := onDocument(txn.Strayed, broker.Echo, ref)
	op.Index, op.Body = ref.Size, append(ref.ID[:], peer...)
	return op
}

func TestA3ADocumentThatComesAsItsCallEndsIsChargedAndNotBarred(t *testing.T) {
	o := newOffices(t, nil)
	setQuota(o.customs, "port", max(bill.Size, scan.Size))
	o.port.Do(attaching("late", "customs/echo", bill))
	o.exchange()
	arrivals := o.customs.Arrivals()
	o.port.Do(txn.Op{Kind: txn.Cancel, Service: broker.Echo, Key: "late"})
	o.exchange()
	o.expect(o.customs, arrivals[0], event.TooLate)
	o.expect(o.customs, strayed("nobody", bill), event.UnknownPeer)
	for range 2 {
		o.expect(o.customs, strayed("port", bill), event.Done)
	}
	o.expect(o.customs, onDocument(txn.Sweep, broker.Echo, bill), event.TooLate)

	o.port.Do(attaching("other", "customs/echo", scan), attaching("again", "customs/echo", bill))
	o.exchange()
	o.bring(o.customs)
	o.expectOutcome("other", contract.Failed, "over_quota")
	o.expectOutcome("again", contract.Executed, "again")
	o.expect(o.customs, onDocument(txn.Erase, broker.Echo, bill), event.Done)
	o.expect(o.customs, strayed("port", bill), event.Done)
	o.deliver(o.customs, scan)
	o.expectKept(o.customs, broker.Echo, scan, true)
}

// forwarding has a service at port that passes each result's documents on to bank, unless it is told to wait.
func forwarding(t *testing.T, waits *bool) offices {
	return newOfficesUnder(t, 0, map[string]contract.Contract{"desk": {
		Callback: func(ctx contract.Context, outcome contract.Outcome) (err error) {
			if *waits {
				return contract.ErrNotReady
			} else if len(outcome.Attachments) > 0 {
				_, err = ctx.Send(contract.Request{To: txn.AddressOf("bank/echo"), Attachments: outcome.Attachments})
			}
			return err
		},
	}}, nil)
}

func TestA4AServicesOwnCopyDoesNotStandInForAResultsDocument(t *testing.T) {
	o := forwarding(t, new(false))
	own := attaching("own", "customs/echo", bill)
	own.Service = "desk"
	o.expect(o.port, own, event.Saved)
	o.ask("desk", o.customs, bill)
	o.expectWants(o.all[2])
	o.bring(o.port)
	o.expectWants(o.all[2], bill)
}

// A ledger that is put back forgets erasures that its store has done.
func TestA4ACallbackDoesNotWaitForADocumentThatTheStoreHasErased(t *testing.T) {
	var got error
	o := newOfficesUnder(t, 0, map[string]contract.Contract{"desk": {
		Callback: func(ctx contract.Context, outcome contract.Outcome) error {
			_, got = ctx.Send(contract.Request{To: txn.AddressOf("bank/echo"), Attachments: outcome.Attachments})
			if errors.Is(got, contract.ErrNotReady) {
				return got
			}
			return nil
		},
	}}, nil)
	o.ask("desk", o.customs, bill)
	erased := txn.Op{Kind: txn.Document, Action: txn.Tombstoned, Service: "desk", Index: wantsOf(o.port)[0].Number}
	o.expect(o.port, erased, event.Done)
	if o.exchange(); !errors.Is(got, contract.ErrNoDocument) {
		t.Errorf("the Callback gets %v", got)
	}
}

func TestA5NoPeriodEndsWhileAResultsOutcomeWaits(t *testing.T) {
	waits := true
	o := forwarding(t, &waits)
	setPeriod(o.port, "desk", time.Hour)
	o.ask("desk", o.customs, bill)
	o.bring(o.port)
	o.pass(2 * time.Hour)
	o.expectKept(o.port, "desk", bill, true)
	waits = false
	o.exchange()
	o.expectWants(o.all[2], bill)
}

func TestA2ADocumentOnItsWayCanBePassedOn(t *testing.T) {
	o := newOffices(t, nil)
	bank, unvouched := o.all[2], document.Ref{ID: bill.ID}
	bank.Do(attaching("asks", "port/worker"))
	o.ask(broker.Worker, o.customs, bill)
	forward := attaching("forward", "bank/echo", unvouched)
	forward.Service = broker.Worker
	o.expect(o.port, forward, event.Full)
	o.expect(o.port, accepting("bank/echo", 1, unvouched), event.Done)
	for range 10 { // That is over the stall limit.
		o.exchange()
	}
	o.bring(o.port)
	o.expect(o.port, forward, event.Full) // Its gateway looked just before.
	got := bank.Outcomes()[1]
	if got.Reason != contract.Executed || !slices.Equal(got.ResultAttachments, []document.Ref{bill}) {
		t.Errorf("the vote gave %+v", got)
	}
	o.pass(time.Minute)
	o.expect(o.port, forward, event.NotFound)
}

func TestA3ACallsDocumentsAreJudgedAtItsTurn(t *testing.T) {
	busy := true
	desk := contract.Contract{ReadsAttachments: true, Execute: func(contract.Context, contract.Call) ([]byte, error) {
		if busy {
			return nil, contract.ErrNotReady
		}
		return nil, nil
	}}
	o := newOffices(t, map[string]contract.Contract{"desk": desk})
	setQuota(o.customs, "port", 0)
	o.port.Do(attaching("first", "customs/desk"), attaching("second", "customs/desk", bill),
		attaching("third", "customs/desk", scan))
	o.exchange()
	o.expectWants(o.customs)
	setQuota(o.customs, "port", 100)
	busy = false
	o.exchange()
	o.expectWants(o.customs, bill, scan)
	o.bring(o.customs)
	o.expectOutcome("third", contract.Executed, "")
}

func TestA3AContractThatNoLongerReadsAttachmentsGetsNone(t *testing.T) {
	first := contract.Contract{
		ReadsAttachments: true, Execute: func(contract.Context, contract.Call) ([]byte, error) { return nil, nil },
	}
	o := newOffices(t, map[string]contract.Contract{"desk": {Version: 2, Previous: &first, Execute: first.Execute}})
	o.port.Do(attaching("k", "customs/desk", bill))
	o.exchange()
	o.expectWants(o.customs, bill)
	o.customs.Admin(registry.Change{Upgrade: &registry.Upgrade{
		Versions: registry.Versions{Contracts: map[string]uint32{"desk": 2}},
	}})
	o.bring(o.customs)
	o.expectOutcome("k", contract.Failed, "no_attachments")
}

// A source under rules 7 holds no burst back, and a destination under them has no room for one.
func TestA3NoSavedCallOfABurstFails(t *testing.T) {
	for _, older := range []int{0, 1} {
		rules := []uint32{0, 0}
		rules[older] = document.Rules
		o := founded(t, brokertest.Spec{Name: "port", Rules: rules[0]},
			brokertest.Spec{Name: "customs", Rules: rules[1]})
		var ops []txn.Op
		for i := range 300 {
			ops = append(ops, attaching(fmt.Sprint(i), "customs/echo", several("form", limit.Attachments)...))
		}
		for range 3 {
			o.port.Do(ops...)
			if o.exchange(); len(o.customs.Arrivals()) > limit.PeerWants {
				t.Fatal("customs fetches too many at once")
			}
			for len(wantsOf(o.customs)) > 0 {
				o.bring(o.customs)
			}
		}
		for _, op := range ops {
			o.expectOutcome(op.Key, contract.Executed, op.Key)
		}
	}
}

func TestA3AVerdictNamesTheDocumentsThatHaveCome(t *testing.T) {
	o := newOffices(t, nil)
	o.port.Do(attaching("k", "customs/worker", bill, scan))
	o.exchange()
	o.customs.Do(o.customs.Arrivals()[1])
	o.port.Do(txn.Op{Kind: txn.Cancel, Service: broker.Echo, Key: "k"})
	if named := o.verdicts(o.customs.Receive(o.port))[0].Attachments; !slices.Equal(named, document.Refs{scan}) {
		t.Errorf("the verdict names %v", named)
	}
}

func TestA4ResultsDocumentsThatFitOneAtATimeAllCome(t *testing.T) {
	for _, rules := range []uint32{document.Rules, broker.NewestRules} {
		o := newOfficesUnder(t, rules, nil, nil)
		huge, first, second := sized("huge", 5), sized("first", 3), sized("second", 3)
		setQuota(o.port, "customs", 4)
		o.ask(broker.Echo, o.customs, huge, first, second)
		o.upgrade()
		o.expectWants(o.port, first)
		o.bring(o.port)
		o.expectWants(o.port)
		reports := o.port.View().Reports()
		if o.port.View().Due() || len(reports) != 1 || !strings.Contains(reports[0].Troubles, "quota") {
			t.Fatalf("port is not idle, or reports %v", reports)
		}
		o.expect(o.port, onDocument(txn.Erase, broker.Echo, first), event.Done)
		o.expectWants(o.port, second)
		setQuota(o.port, "customs", 8)
		o.expectWants(o.port, second, huge)
	}
}

func TestA4ALaterResultTakesNoRoomThatACallbackWaitsFor(t *testing.T) {
	o, first, second := forwarding(t, new(false)), sized("first", 8), sized("second", 4)
	o.ask(broker.Echo, o.customs, sized("kept", 5))
	o.bring(o.port)
	setQuota(o.port, "customs", 10)
	o.ask("desk", o.customs, first)
	o.ask("desk", o.customs, second)
	o.expectWants(o.port)
	o.expect(o.port, onDocument(txn.Erase, broker.Echo, sized("kept", 5)), event.Done)
	o.expectWants(o.port, first)
	setQuota(o.port, "customs", 12)
	o.bring(o.port)
	o.expectWants(o.port, second)
	o.bring(o.port)
	o.expectWants(o.all[2], first, second)
}

func TestA4TheDocumentOfAnEndingThatOvertakesWaitsOnlyForRoom(t *testing.T) {
	o := forwarding(t, new(true))
	setQuota(o.port, "customs", 1)
	o.ask("desk", o.customs)
	long, vote := attaching("long", "customs/worker"), accepting("port/desk", 2)
	long.Service, long.Long, vote.Long = "desk", true, true
	o.port.Do(long)
	o.exchange()
	o.expect(o.customs, vote, event.Done)
	complete := txn.Op{Kind: txn.Complete, Service: broker.Worker, Peer: vote.Peer, Index: 2, Accept: true}
	complete.Attachments = document.ListsOf(document.Refs{sized("late", 2)})
	o.expect(o.customs, complete, event.Done)
	o.exchange()
	setQuota(o.port, "customs", 2)
	o.expectWants(o.port, sized("late", 2))
}

func TestA4ResultsDocumentsThatNeverComeAreFetchedInTurns(t *testing.T) {
	o := newOffices(t, nil)
	for i := range limit.ResultWants / limit.Attachments {
		o.ask(broker.Echo, o.customs, several(fmt.Sprint(i, "lost"), limit.Attachments)...)
	}
	o.ask(broker.Echo, o.customs, bill)
	isFetched := func() bool {
		later := o.port.Documents(&ledgerv1.DocumentsRequest{WantsFrom: limit.ResultWants}).Wants
		return slices.ContainsFunc(later, func(w *ledgerv1.Transfer) bool { return document.ID(w.Id) == bill.ID })
	}
	if isFetched() || !recordAt(o.port, broker.Echo, bill).Wanted {
		t.Fatal("the last document does not wait in line")
	}
	o.pass(7 * 24 * time.Hour)
	if o.port.Do(attaching("any", "bank/echo")); !isFetched() {
		t.Error("the last document never has its turn")
	}
}

func TestA4ALoanThatIsNeverReleasedDelaysNoLaterErasure(t *testing.T) {
	o := newOffices(t, nil)
	o.ask(broker.Echo, o.customs, bill)
	o.pass(7 * 24 * time.Hour)
	o.ask(broker.Echo, o.customs, bill)
	o.expect(o.customs, onDocument(txn.Erase, broker.Worker, bill), event.InUse)
	o.port.Do(o.port.Arrivals()[1])
	o.exchange()
	o.expect(o.customs, onDocument(txn.Erase, broker.Worker, bill), event.Done)
}

func TestA4ACallThatIsDeferredWithAttachmentsFails(t *testing.T) {
	o := newOffices(t, map[string]contract.Contract{"desk": {
		ReadsAttachments: true, Abandon: func(contract.Context, contract.Outcome) error { return nil },
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if err := ctx.Attach(call.Attachments...); err != nil {
				return nil, err
			}
			return nil, ctx.Defer()
		},
	}})
	long := attaching("k", "customs/desk", bill)
	long.Long = true
	o.port.Do(long)
	o.exchange()
	o.bring(o.customs)
	o.expectOutcome("k", contract.Failed, "invalid_request")
}

func TestR21AMemberIsNotDrainedWhileAResultsDocumentIsOnItsWay(t *testing.T) {
	for _, rules := range []uint32{document.Rules, broker.NewestRules} {
		o := newOfficesUnder(t, rules, nil, nil)
		o.ask(broker.Echo, o.customs, bill)
		o.port.Admin(registry.Change{SetMember: recordOf("customs", "customs", 1, member.Retiring)})
		lending := func() bool {
			return o.customs.Documents(&ledgerv1.DocumentsRequest{Transferring: true}).Transferring != nil
		}
		if o.port.View().Drained("customs") || lending() != (rules > document.Rules) {
			t.Errorf("under rules %d, customs may leave with the document", rules)
		}
		if o.bring(o.port); !o.port.View().Drained("customs") || lending() {
			t.Errorf("under rules %d, customs may not leave", rules)
		}
	}
}

func TestR29NoDocumentIsOnItsWayFromAPeerThatIsGone(t *testing.T) {
	o := newOffices(t, nil)
	setQuota(o.port, "customs", bill.Size)
	o.ask(broker.Echo, o.customs, bill, scan)
	(&fixture{T: t}).settle(o.port, "customs")
	if o.port.Step(); recordAt(o.port, broker.Echo, bill).Wanted || recordAt(o.port, broker.Echo, scan).Wanted {
		t.Error("port waits on")
	}
}

func TestA4AnAppCanTellThatACalleeHasOnlyNamedItsDocument(t *testing.T) {
	o := newOffices(t, nil)
	o.deliver(o.customs, bill)
	o.ask(broker.Echo, o.all[2], bill)
	var wrong error
	outcomes := o.port.Outcomes()
	if outcomes[len(outcomes)-1].ResultAttachments.Has(bill.ID) && recordAt(o.port, broker.Echo, bill).Held {
		wrong = errors.New("the outcome names a document that the app can read, and bank has shown nothing")
	}
	openbug.Shows(t, "A callee can name in its result a document that only its caller has", wrong)
}

func TestR29AnAgreedOutcomeNamesItsResultsDocuments(t *testing.T) {
	o, f := newOfficesUnder(t, document.Rules, nil, nil), &fixture{T: t}
	index := o.port.Do(attaching("k", "customs/worker"))[0].Index
	f.suspendPeer(o.port, "customs")
	with := func(refs ...document.Ref) registry.Change {
		return signedFor(o.port, registry.Settlement{Peer: "customs", Calls: []registry.Agreed{{
			From: broker.Echo, To: broker.Worker, First: index, Count: 1, Attachments: registry.AttachmentsOf(refs),
		}}})
	}
	f.rejects(o.port, with(bill), registry.ErrNotAChange.Error())
	raise(o.port)
	f.rejects(o.port, with(bill, bill), "each once")
	f.admin(o.port, with(bill))
	if got := o.expectOutcome("k", contract.Executed, ""); !slices.Equal(got.ResultAttachments, document.Refs{bill}) ||
		recordAt(o.port, broker.Echo, bill).Wanted {
		t.Errorf("the outcome names %v, or port waits for that", got.ResultAttachments)
	}
}

// Rules 7 date rests and loans by the clock, and later rules by block time.
func TestA5TheUpgradeOfALedgerThatIsAheadEndsNoPeriodOrLoanEarly(t *testing.T) {
	o := newOfficesUnder(t, document.Rules, nil, nil)
	setPeriod(o.customs, broker.Echo, time.Minute)
	o.customs.Env.Clock, o.customs.Env.Time = o.customs.Env.Time, o.customs.Env.Time.Add(year)
	o.ask(broker.Echo, o.customs, scan)
	o.deliver(o.customs, bill)
	o.upgrade()
	o.expect(o.customs, onDocument(txn.Erase, broker.Worker, scan), event.InUse)
	for _, kept := range []bool{true, false} {
		o.customs.Do(txn.Op{Kind: txn.Document, Action: txn.Expire, Service: broker.Echo})
		o.expectKept(o.customs, broker.Echo, bill, kept)
		for range 60 {
			o.customs.Step()
		}
	}
}
