package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/examples/trade"
	"tidewater.example/ferry/internal/transport/wake"
)

// step is one part of the story, with what the ledgers were seen to say.
type step struct {
	Title string   `json:"title"`
	Seen  []string `json:"seen"`
}

// story makes calls and compares what it sees with what Ferry promises. After its first failure it
// does nothing more.
type story struct {
	out     io.Writer
	clients map[string]*client.Client
	steps   []step
	err     error
}

func (s *story) tell(ctx context.Context) {
	s.begin("The port asks customs to clear shipment S1.")
	s.send(ctx, call(trade.Port, trade.Customs, "declare-s1", trade.Declaration{Shipment: "S1", Goods: "coffee"}),
		"saved with index 1")
	s.await(ctx, trade.Port, "declare-s1", `executed: "permit 1"`)

	s.begin("A call that succeeds: the buyer pays 400, the carrier releases S1, and the seller is paid.")
	s.accounts(ctx, 1000, 0, 1000)
	paid := payment("pay-s1", "S1", 400)
	s.send(ctx, paid, "saved with index 1")
	s.await(ctx, trade.Bank, paid.Key, `executed: "released"`)
	s.accounts(ctx, 600, 0, 1400)

	s.begin("A call that is refused: S1 is paid for a second time, and the money comes back.")
	s.send(ctx, payment("pay-s1-again", "S1", 250), "saved with index 2")
	s.await(ctx, trade.Bank, "pay-s1-again", `rolled back, refused: "shipment S1 was already released"`)
	s.accounts(ctx, 600, 0, 1400)

	s.begin("A call that expires: S2 never clears customs, so the carrier is not ready before the deadline.")
	late := payment("pay-s2", "S2", 100)
	late.Timeout = 3 * time.Second
	s.send(ctx, late, "saved with index 3")
	s.accounts(ctx, 500, 100, 1400)
	s.await(ctx, trade.Bank, late.Key, "rolled back, expired")
	s.accounts(ctx, 600, 0, 1400)

	s.begin("A resend: the first payment is sent again under the same key, and is not run twice.")
	s.send(ctx, paid, "already saved with index 1")
	s.accounts(ctx, 600, 0, 1400)

	s.begin("Both ledgers agree on the pair " + trade.Bank.String() + " -> " + trade.Carrier.String() + ".")
	s.counters(ctx, trade.Bank, "outbound 3, callback 3, rollback 3")
	s.counters(ctx, trade.Carrier, "inbound 3, rollback 3")

	s.begin("A deal that one ledger refuses: S3 is ivory, so no other ledger keeps its part.")
	s.send(ctx, sale("sell-s3", "S3", "ivory"), "saved with index 4")
	s.await(ctx, trade.Bank, "sell-s3", `rolled back, refused: "ivory may not be imported"`)
	s.accounts(ctx, 600, 0, 1400)

	s.begin("Delivery against payment: S4 is sold on four ledgers as one deal, once an officer has inspected it.")
	s.send(ctx, sale("sell-s4", "S4", "plants"), "saved with index 5")
	s.accounts(ctx, 300, 300, 1400)
	s.check("officer", "pass S4", func() (string, error) {
		return "pass S4", until(ctx, func() error {
			_, err := s.clients[trade.Customs.Ledger].Invoke(ctx, trade.Customs.Service, "pass-s4", []byte("pass S4"))
			return err
		})
	})
	s.await(ctx, trade.Bank, "sell-s4", `executed: ""`)
	s.accounts(ctx, 300, 0, 1700)
	s.shipment(ctx, trade.Carrier, "S4", "released")
	s.shipment(ctx, trade.Customs, "S4", "permit 2")
	s.shipment(ctx, trade.Port, "S4", "released")
}

func sale(key, shipment, goods string) client.Call {
	payment := trade.Payment{Shipment: shipment, Buyer: "buyer", Seller: "seller", Amount: 300}
	legs, terms := trade.Sale(payment, goods)
	deal := client.Call{From: trade.Bank.String(), Key: key, Terms: terms}
	for _, leg := range legs {
		deal.Legs = append(deal.Legs, client.Leg{To: leg.To.String(), Payload: leg.Payload})
	}
	return deal
}

// until is for what another ledger will do in a moment.
func until(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !wake.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func (s *story) shipment(ctx context.Context, at contract.Address, shipment, want string) {
	s.check(at.Ledger, want, func() (string, error) {
		var status []byte
		err := until(ctx, func() (err error) {
			status, err = s.clients[at.Ledger].Query(ctx, at.Service, []byte(shipment))
			return err
		})
		return string(status), err
	})
}

func call(from, to contract.Address, key string, payload any) client.Call {
	encoded, _ := json.Marshal(payload) // the payloads are plain structs
	return client.Call{From: from.String(), To: to.String(), Key: key, Payload: encoded}
}

func payment(key, shipment string, amount int64) client.Call {
	return call(trade.Bank, trade.Carrier, key,
		trade.Payment{Shipment: shipment, Buyer: "buyer", Seller: "seller", Amount: amount})
}

func (s *story) begin(title string) {
	if s.err == nil {
		s.steps = append(s.steps, step{Title: title})
		fmt.Fprintf(s.out, "\n%d. %s\n", len(s.steps), title)
	}
}

// check shows what look sees, and fails the story unless that is what it wants.
func (s *story) check(label, want string, look func() (string, error)) {
	if s.err != nil {
		return
	}
	got, err := look()
	if err == nil && got != want {
		err = fmt.Errorf("saw %q, not %q", got, want)
	}
	if err != nil {
		s.err = fmt.Errorf("step %d, %s: %w", len(s.steps), label, err)
		return
	}
	last := &s.steps[len(s.steps)-1]
	last.Seen = append(last.Seen, label+": "+got)
	fmt.Fprintf(s.out, "   ok  %-13s %s\n", label, got)
}

func (s *story) send(ctx context.Context, call client.Call, want string) {
	s.check(call.Key, want, func() (string, error) {
		ledger, _, _ := strings.Cut(call.From, "/")
		saved, err := s.clients[ledger].Send(ctx, call)
		if saved.Duplicate {
			return fmt.Sprint("already saved with index ", saved.Index), err
		}
		return fmt.Sprint("saved with index ", saved.Index), err
	})
}

func (s *story) await(ctx context.Context, from contract.Address, key, want string) {
	s.check(key, want, func() (string, error) {
		status, err := s.clients[from.Ledger].Await(ctx, from.Service, client.Saved{Key: key})
		if err != nil {
			return "", err
		}
		switch reason := contract.Reason(status.Reason); reason {
		case contract.Executed:
			return fmt.Sprintf("executed: %q", status.Result), nil
		case contract.Refused:
			return fmt.Sprintf("rolled back, refused: %q", status.Result), nil
		default:
			return "rolled back, " + reason.String(), nil
		}
	})
}

func (s *story) accounts(ctx context.Context, buyer, escrow, seller int64) {
	const format = "buyer %d, in escrow %d, seller %d"
	s.check("bank", fmt.Sprintf(format, buyer, escrow, seller), func() (string, error) {
		var accounts [2]trade.Account
		for i, name := range []string{"buyer", "seller"} {
			answer, err := s.clients[trade.Bank.Ledger].Query(ctx, trade.Bank.Service, []byte(name))
			if err != nil {
				return "", err
			}
			if err := json.Unmarshal(answer, &accounts[i]); err != nil {
				return "", err
			}
		}
		return fmt.Sprintf(format, accounts[0].Balance, accounts[0].Escrow, accounts[1].Balance), nil
	})
}

func (s *story) counters(ctx context.Context, end contract.Address, want string) {
	s.check(end.Ledger, want, func() (string, error) {
		pairs, err := s.clients[end.Ledger].Pairs(ctx,
			&ferryv1.Pair{From: trade.Bank.String(), To: trade.Carrier.String()})
		if err != nil {
			return "", err
		}
		if pair := pairs[0]; pair.Source {
			return fmt.Sprintf("outbound %d, callback %d, rollback %d", pair.Outbound, pair.Callback, pair.Rollback),
				nil
		}
		return fmt.Sprintf("inbound %d, rollback %d", pairs[0].Inbound, pairs[0].Rollback), nil
	})
}
