package broker_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

var bill, scan = brokertest.Document("a bill of lading"), brokertest.Document("a scan")

// offices are ledgers that know each other's features.
type offices struct {
	*testing.T
	all           []*brokertest.Ledger
	port, customs *brokertest.Ledger
}

func newOffices(t *testing.T, atCustoms map[string]contract.Contract) offices {
	return newOfficesUnder(t, 0, nil, atCustoms)
}

func newOfficesUnder(t *testing.T, rules uint32, atPort, atCustoms map[string]contract.Contract) offices {
	return founded(t, brokertest.Spec{Name: "port", Services: atPort, Rules: rules},
		brokertest.Spec{Name: "customs", Services: atCustoms, Rules: rules})
}

func founded(t *testing.T, port, customs brokertest.Spec) offices {
	all := brokertest.New(t, brokertest.Terms(), port, customs, brokertest.Spec{Name: "bank"})
	o := offices{t, all, all[0], all[1]}
	for i, l := range all {
		l.Attaches, l.Env.Proposal.Seed[0] = true, byte(i+1)
		l.Do(attaching("hello", all[(i+1)%len(all)].Name+"/echo"))
	}
	o.exchange()
	return o
}

// exchange runs a few blocks on each ledger, in which no document arrives.
func (o offices) exchange() {
	for range 5 {
		for _, l := range o.all {
			l.Receive(slices.DeleteFunc(slices.Clone(o.all),
				func(other *brokertest.Ledger) bool { return other == l })...)
		}
	}
}

// raise has a ledger take the newest rules in its next block.
func raise(l *brokertest.Ledger) brokertest.Block {
	change := registry.Change{Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: broker.NewestRules}}}
	return l.Step(l.Sign("admin", txn.Op{Kind: txn.Admin, Body: change.Encode()}))
}

func (o offices) upgrade() {
	for _, l := range o.all {
		raise(l)
	}
	o.exchange()
}

func (o offices) bring(l *brokertest.Ledger) {
	l.Do(l.Arrivals()...)
	o.exchange()
}

func attaching(key, to string, refs ...document.Ref) txn.Op {
	return txn.Op{
		Kind: txn.Send, Service: broker.Echo, Key: key, Peer: txn.AddressOf(to), Body: []byte(key),
		Attachments: document.ListsOf(refs),
	}
}

func (o offices) expect(l *brokertest.Ledger, op txn.Op, want event.Code) {
	o.Helper()
	if result := l.Do(op)[0]; result.Code != want {
		o.Fatalf("%s answers %d %q, want %d", l.Name, result.Code, result.Detail, want)
	}
}

func onDocument(action txn.Action, service string, ref document.Ref) txn.Op {
	return txn.Op{Kind: txn.Document, Action: action, Service: service, Body: ref.ID[:]}
}

func (o offices) outcome(key string) *event.Outcome {
	for _, outcome := range o.port.Outcomes() {
		if outcome.Key == key {
			return &outcome
		}
	}
	return nil
}

func (o offices) expectOutcome(key string, reason contract.Reason, result string) *event.Outcome {
	o.Helper()
	got := o.outcome(key)
	if got == nil || got.Reason != reason || string(got.Result) != result {
		o.Fatalf("call %s has the outcome %+v, want %v with %q", key, got, reason, result)
	}
	return got
}

func wantsOf(l *brokertest.Ledger) []*ledgerv1.Transfer {
	return l.Documents(&ledgerv1.DocumentsRequest{WantsFrom: 1}).Wants
}

func lends(l *brokertest.Ledger, want *ledgerv1.Transfer) bool {
	ticket := document.Secret(want.Secret).Ticket(document.ID(want.Id))
	return l.Documents(&ledgerv1.DocumentsRequest{Ticket: ticket[:]}).Loan != nil
}

func TestA3ACallWaitsForItsDocumentsPastTheStallLimitAndKeepsItsPlace(t *testing.T) {
	o := newOffices(t, nil)
	o.port.Do(attaching("first", "customs/echo", bill, scan), attaching("second", "customs/echo"))
	o.exchange()
	o.customs.Env.Time = o.customs.Env.Time.Add(time.Minute)
	for range 40 {
		o.customs.Step()
	}
	o.customs.Do(o.customs.Arrivals()[0])
	o.exchange()
	wants := wantsOf(o.customs)
	held, _ := o.customs.View().Held("", 1)
	if o.outcome("first") != nil || o.outcome("second") != nil || len(wants) != 1 || !lends(o.port, wants[0]) ||
		held[0].Hold != ferryv1.Hold_HOLD_DOCUMENT || held[0].HoldDetail != scan.ID.String() {
		t.Fatalf("with one document missing, the wants are %v and the hold is %v", wants, held)
	}
	o.bring(o.customs)
	got := o.expectOutcome("first", contract.Executed, "first")
	if !slices.Equal(got.Attachments[0], []document.Ref{bill, scan}) {
		t.Errorf("the outcome names %v", got.Attachments)
	}
	o.expectOutcome("second", contract.Executed, "second")
	if lends(o.port, wants[0]) {
		t.Error("the loan outlasts its call")
	}
	for _, l := range o.all {
		for _, block := range l.Blocks {
			if bytes.Contains(slices.Concat(block.Events.Outcomes, block.Events.Verdicts), wants[0].Secret) {
				t.Errorf("a proof from %s would let its reader fetch the document", l.Name)
			}
		}
	}
}

func TestA3ACallWhoseDocumentNeverComesIsRolledBackAndFreesIt(t *testing.T) {
	o := newOffices(t, nil)
	late := attaching("late", "customs/echo", bill)
	late.Timeout = 20 * time.Second
	late.Attachments = document.Lists{{bill, brokertest.Document("an annex")}}
	o.port.Do(late, attaching("cancelled", "customs/echo", scan))
	o.exchange()
	o.customs.Do(o.customs.Arrivals()[0])
	o.expect(o.port, onDocument(txn.Erase, broker.Echo, bill), event.InUse)
	o.expect(o.customs, onDocument(txn.Erase, broker.Echo, bill), event.InUse)
	o.expect(o.port, txn.Op{Kind: txn.Cancel, Service: broker.Echo, Key: "cancelled"}, event.Done)
	stale := o.customs.Arrivals()
	for range 5 {
		o.exchange()
	}
	o.expectOutcome("late", contract.Expired, "")
	o.expectOutcome("cancelled", contract.Cancelled, "")
	o.expect(o.customs, stale[0], event.TooLate)
	o.expect(o.port, onDocument(txn.Erase, broker.Echo, bill), event.Done)
	if wants := wantsOf(o.customs); len(wants) > 0 {
		t.Errorf("customs still wants %v", wants)
	}
}

func TestA2OnlyADocumentThatTheStoreHasIsSavedButAResendIsAlwaysKnown(t *testing.T) {
	o := newOffices(t, nil)
	unvouched := document.Ref{ID: bill.ID}
	o.expect(o.port, attaching("k", "customs/echo", unvouched), event.NotFound)
	o.expect(o.port, attaching("k", "customs/echo", bill), event.Saved)
	o.expect(o.port, attaching("k", "customs/echo", scan), event.Conflict)
	o.expect(o.port, attaching("k", "customs/echo"), event.Conflict)
	o.exchange()
	o.bring(o.customs)
	o.expect(o.port, onDocument(txn.Sweep, broker.Echo, bill), event.TooLate)
	o.expect(o.port, onDocument(txn.Erase, broker.Echo, bill), event.Done)
	o.expect(o.port, attaching("k", "customs/echo", unvouched), event.Known)
	// A gateway may vouch for a document just before it is erased or swept.
	o.expect(o.port, attaching("again", "customs/echo", bill), event.Erased)
	o.expect(o.port, onDocument(txn.Sweep, broker.Echo, scan), event.Done)
	o.expect(o.port, attaching("swept", "customs/echo", scan), event.Erased)
}

func TestA2AGatewayThatWouldDropAttachmentsIsRefusedOnceItsServiceHasAny(t *testing.T) {
	o := newOffices(t, nil)
	o.port.Attaches = false
	o.expect(o.port, attaching("before", "customs/echo"), event.Saved)
	o.expect(o.port, txn.Op{Kind: txn.Document, Action: txn.Enrol, Service: broker.Echo}, event.Done)
	o.expect(o.port, attaching("after", "customs/echo"), event.Rejected)
	other := attaching("other", "customs/echo")
	other.Service = broker.Worker
	o.expect(o.port, other, event.Saved)
	o.port.Do(txn.Op{Kind: txn.Document, Action: txn.Enrol, Service: broker.Worker})
	for _, kind := range []txn.Kind{txn.Vote, txn.Complete} {
		o.expect(o.port, txn.Op{Kind: kind, Service: broker.Worker, Peer: other.Peer, Index: 1}, event.Rejected)
	}
}

func TestA2ALedgerUnderOlderRulesIsSentNoDocument(t *testing.T) {
	all := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "port"},
		brokertest.Spec{Name: "customs", Services: map[string]contract.Contract{"desk": {
			Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) {
				return nil, ctx.Attach(contract.Attachment{ID: bill.ID.String()})
			},
		}}}, brokertest.Spec{Name: "bank"})
	o := offices{t, all, all[0], all[1]}
	o.customs.Attaches = true
	o.port.Attaches = true
	o.customs.Do(attaching("greets", "port/echo"))
	o.exchange()
	takeForRules6(o.port, o.customs)
	own := attaching("own", "bank/echo", bill)
	own.Service = "desk"
	o.customs.Do(own)
	o.exchange()
	o.expect(o.customs, own, event.Saved)
	o.port.Do(attaching("asks", "customs/desk"))
	o.exchange()
	o.expectOutcome("asks", contract.Refused, "unsupported")
	o.expect(o.customs, attaching("k", "port/echo", bill), event.Unsupported)
}

func TestA3NothingIsFetchedForACallThatItsServiceCannotTake(t *testing.T) {
	o := newOffices(t, map[string]contract.Contract{"blind": {
		Execute: func(contract.Context, contract.Call) ([]byte, error) { return nil, nil },
	}})
	o.customs.Admin(registry.Change{SetDocumentQuota: &registry.DocumentQuota{Peer: "port", Bytes: bill.Size}})
	o.port.Do(attaching("blind", "customs/blind", bill), attaching("nobody", "customs/none", bill),
		attaching("fits", "customs/echo", bill), attaching("over", "customs/echo", scan))
	o.exchange()
	if wants := wantsOf(o.customs); len(wants) != 1 {
		t.Fatalf("customs wants %v", wants)
	}
	o.bring(o.customs)
	o.expectOutcome("blind", contract.Failed, "no_attachments")
	o.expectOutcome("nobody", contract.UnknownService, "")
	o.expectOutcome("fits", contract.Executed, "fits")
	o.expectOutcome("over", contract.Failed, "over_quota")

	o.expect(o.customs, onDocument(txn.Erase, broker.Echo, bill), event.Done)
	o.port.Do(attaching("erased", "customs/echo", bill), attaching("room", "customs/echo", scan))
	o.exchange()
	o.bring(o.customs)
	o.expectOutcome("erased", contract.Failed, "document_erased")
	o.expectOutcome("room", contract.Executed, "room")
}

func TestA3ASenderMustShowADocumentThatItsCalleeHasAlready(t *testing.T) {
	o := newOffices(t, nil)
	o.port.Do(attaching("k", "customs/echo", bill))
	o.exchange()
	o.bring(o.customs)
	o.all[2].Do(attaching("overheard", "customs/echo", bill))
	o.exchange()
	if wants := wantsOf(o.customs); len(wants) != 1 || wants[0].Peer != "bank" || len(o.all[2].Outcomes()) != 1 {
		t.Errorf("customs wants %v, and bank has the outcomes %v", wants, o.all[2].Outcomes())
	}
}

func TestA3AWorkerIsShownNothingFromACallThatLacksADocumentOn(t *testing.T) {
	o := newOffices(t, nil)
	o.port.Do(attaching("1", "customs/worker"), attaching("2", "customs/worker", bill),
		attaching("3", "customs/worker"))
	o.exchange()
	shown := func(want uint64) {
		t.Helper()
		status, calls, _ := o.customs.View().Inbox(&ferryv1.Pair{From: "port/echo", To: "customs/worker"}, 0, 10)
		var last uint64
		for _, block := range o.customs.Blocks {
			for offer, err := range event.Offers(block.Events.Offers) {
				if err != nil {
					t.Fatal(err)
				}
				last = max(last, offer.Last)
			}
		}
		if status.Received != want || uint64(len(calls)) != want || last != want {
			t.Fatalf("the inbox has %v and %d calls, and blocks offer up to %d; want %d", status, len(calls), last,
				want)
		}
	}
	shown(1)
	o.bring(o.customs)
	shown(3)
}

func TestA4AResultsDocumentIsKeptUntilItsCallerHasIt(t *testing.T) {
	var heard []contract.Attachment
	o := newOffices(t, map[string]contract.Contract{"mirror": {
		ReadsAttachments: true,
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if err := ctx.Attach(contract.Attachment{ID: scan.ID.String()}); !errors.Is(err, contract.ErrNoDocument) {
				return nil, fmt.Errorf("another's document gives %w", err)
			}
			heard = call.Attachments
			return []byte("back"), ctx.Attach(call.Attachments...)
		},
	}})
	o.port.Do(attaching("k", "customs/mirror", bill))
	o.exchange()
	o.bring(o.customs)
	got, wants := o.expectOutcome("k", contract.Executed, "back"), wantsOf(o.port)
	if !slices.Equal(got.ResultAttachments, []document.Ref{bill}) || len(wants) != 1 || !lends(o.customs, wants[0]) ||
		!slices.Equal(heard, document.Refs{bill}.Attachments()) {
		t.Fatalf("the contract saw %v, the outcome has %v, and port wants %v", heard, got.ResultAttachments, wants)
	}
	o.expect(o.customs, onDocument(txn.Erase, "mirror", bill), event.InUse)
	o.port.Do(txn.Op{Kind: txn.Document, Action: txn.Troubled, Service: broker.Echo, Index: wants[0].Number,
		Body: []byte("slow")})
	if reports := o.port.View().Reports(); len(reports) != 1 || !strings.Contains(reports[0].Troubles, "slow") {
		t.Errorf("port reports %v", reports)
	}
	o.bring(o.port)
	o.expect(o.customs, onDocument(txn.Erase, "mirror", bill), event.Done)
	if lends(o.customs, wants[0]) || len(o.port.View().Reports()) > 0 {
		t.Error("the loan or the report outlasts the transfer")
	}
}

func TestA4ACallerThatNeverFetchesCannotBarAnErasureForGood(t *testing.T) {
	o := newOffices(t, nil)
	long := attaching("k", "customs/worker")
	long.Long = true
	o.port.Do(long)
	o.exchange()
	caller := txn.AddressOf("port/echo")
	o.customs.Do(txn.Op{
		Kind: txn.Vote, Service: broker.Worker, Peer: caller, Index: 1, Round: txn.Shift(1 << 32).Round(0),
		Accept: true,
		Long:   true,
	})
	complete := txn.Op{Kind: txn.Complete, Service: broker.Worker, Peer: caller, Index: 1, Accept: true}
	complete.Attachments = document.Lists{{{ID: scan.ID}}}
	o.expect(o.customs, complete, event.NotFound)
	complete.Attachments = document.Lists{{scan}}
	o.expect(o.customs, complete, event.Done)
	o.exchange()
	if got := o.expectOutcome("k", contract.Executed, ""); !slices.Equal(got.ResultAttachments, []document.Ref{scan}) {
		t.Fatalf("the outcome has %v", got.ResultAttachments)
	}
	o.expect(o.customs, onDocument(txn.Erase, broker.Worker, scan), event.InUse)
	o.customs.Env.Time = o.customs.Env.Time.Add(7 * 24 * time.Hour)
	o.expect(o.customs, onDocument(txn.Erase, broker.Worker, scan), event.Done)
	if lends(o.customs, wantsOf(o.port)[0]) {
		t.Error("an erased document is still lent")
	}
}

func TestA3EachLegOfADealGetsOnlyItsOwnDocuments(t *testing.T) {
	var committed []contract.Attachment
	nothing := func(contract.Context, contract.Call) error { return nil }
	o := newOffices(t, map[string]contract.Contract{"desk": {
		ReadsAttachments: true, Prepare: nothing, Abort: nothing,
		Commit: func(_ contract.Context, call contract.Call) error { committed = call.Attachments; return nil },
	}})
	deal := attaching("deal", "")
	deal.SetLegs([]contract.Leg{{To: txn.AddressOf("bank/echo")}, {To: txn.AddressOf("customs/desk")}})
	deal.Attachments = document.Lists{nil, {bill}}
	o.expect(o.port, deal, event.Saved)
	o.exchange()
	legs := o.port.View().LookupKey(broker.Echo, "deal").Deal.Legs
	if o.outcome("deal") != nil || len(wantsOf(o.all[2])) > 0 || len(legs[0].Attachments) != 0 ||
		len(legs[1].Attachments) != 1 {
		t.Fatalf("before the document has come, bank wants %v and the legs are %v", wantsOf(o.all[2]), legs)
	}
	o.customs.Do(o.customs.Arrivals()...)
	o.expect(o.customs, onDocument(txn.Erase, "desk", bill), event.InUse)
	o.expect(o.port, onDocument(txn.Erase, broker.Echo, bill), event.InUse)
	o.exchange()
	got := o.expectOutcome("deal", contract.Executed, "")
	if !slices.Equal(committed, document.Refs{bill}.Attachments()) ||
		!slices.Equal(got.Attachments.At(1), []document.Ref{bill}) {
		t.Errorf("Commit saw %v, and the outcome has %v", committed, got.Attachments)
	}
	o.expect(o.customs, onDocument(txn.Erase, "desk", bill), event.Done)
	o.expect(o.port, onDocument(txn.Erase, broker.Echo, bill), event.Done)
}

func TestA5APeriodRunsFromTheLastCallAndCoversEarlierDocuments(t *testing.T) {
	o := newOffices(t, nil)
	erasedAfter := func(wait time.Duration) (ids []string) {
		o.port.Env.Time, o.customs.Env.Time = o.port.Env.Time.Add(wait), o.customs.Env.Time.Add(wait)
		o.port.Do(txn.Op{Kind: txn.Document, Action: txn.Expire, Service: broker.Echo})
		for _, e := range o.port.Documents(&ledgerv1.DocumentsRequest{ErasuresFrom: 1}).Erasures {
			ids = append(ids, e.Id+e.By)
		}
		return ids
	}
	o.port.Do(attaching("both", "customs/echo", bill, scan))
	o.exchange()
	o.bring(o.customs)
	if erased := erasedAfter(1000 * time.Hour); erased != nil {
		t.Fatalf("with no period, %v are erased", erased)
	}
	o.port.Do(attaching("open", "customs/echo", scan))
	o.port.Admin(registry.Change{SetDocumentPeriod: &registry.DocumentPeriod{Service: broker.Echo,
		KeepMs: time.Hour.Milliseconds()}})
	if erased := erasedAfter(0); !slices.Equal(erased, []string{bill.ID.String() + "~period"}) {
		t.Fatalf("while a call has the scan, %v are erased", erased)
	}
	o.exchange()
	o.bring(o.customs)
	if early, late := erasedAfter(59*time.Minute), erasedAfter(time.Minute); len(early) != 1 || len(late) != 2 {
		t.Errorf("after 59 minutes %v are erased, and after 60 %v", early, late)
	}
}

// Whatever becomes of calls and wants, nothing stays wanted, lent, charged or barred from erasure once all have ended.
func TestA5EveryUseOfADocumentEndsWithItsCall(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			o := newOffices(t, map[string]contract.Contract{"mirror": {
				ReadsAttachments: true,
				Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
					return nil, ctx.Attach(call.Attachments...)
				},
			}})
			const calls = 300 // That is over one page of wants.
			var refs []document.Ref
			for i := range 30 {
				refs = append(refs, brokertest.Document(fmt.Sprint("document ", i)))
			}
			services := []string{"mirror", broker.Echo, broker.Worker}
			for i := range calls {
				first := random.IntN(len(refs) - 2)
				op := attaching(fmt.Sprint(i), "customs/"+services[random.IntN(3)], refs[first:first+random.IntN(3)]...)
				op.Lane, op.Timeout, op.Long = uint8(random.IntN(4)), time.Duration(1+random.IntN(60))*time.Second,
					i%5 == 0
				if i%7 == 0 {
					op.SetLegs([]contract.Leg{{To: txn.AddressOf("bank/echo")}, {To: txn.AddressOf("customs/echo")}})
					op.Attachments = document.ListsOf(refs[:random.IntN(2)], op.Attachments.At(0))
				}
				o.port.Do(op, txn.Op{Kind: txn.Cancel, Service: broker.Echo, Key: fmt.Sprint(random.IntN(4 * calls))})
				l := o.all[random.IntN(3)]
				ops := []txn.Op{{Kind: txn.Document, Action: txn.Enrol, Service: broker.Echo}}
				for _, news := range l.Arrivals() {
					if fate := random.IntN(12); fate == 0 {
						news.Action, news.Body = txn.Troubled+txn.Action(random.IntN(3)), nil
					} else if fate > 6 {
						continue
					}
					ops = append(ops, news)
				}
				l.Do(ops...)
				for _, other := range o.all {
					other.Env.Time = o.port.Env.Time
				}
				o.customs.Receive(o.port, o.all[2])
				o.all[2].Receive(o.port, o.customs)
				o.port.Receive(o.customs, o.all[2])
			}
			for range 30 {
				for _, l := range o.all {
					l.Do(append(l.Arrivals(), txn.Op{Kind: txn.Document, Action: txn.Enrol, Service: broker.Echo})...)
				}
				o.exchange()
			}
			if outcomes := len(o.port.Outcomes()); outcomes != calls+1 {
				t.Fatalf("%d calls have outcomes", outcomes-1)
			}
			for _, l := range o.all {
				for _, ref := range refs {
					for _, service := range services {
						if l.View().Registry().Service(service) != nil {
							o.expect(l, onDocument(txn.Erase, service, ref), event.Done)
						}
					}
				}
				for key, value := range l.State {
					if key[0] == '+' && (strings.Contains("ulwpa", key[1:2]) || key[1] == 't' &&
						!bytes.Equal(value, []byte{0, 0})) {
						t.Errorf("%s is left with the record %q: %q", l.Name, key, value)
					}
				}
			}
		})
	}
}
