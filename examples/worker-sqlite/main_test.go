package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const asWorker = "WAREHOUSE_TEST_WORKER"

func TestMain(m *testing.M) {
	if os.Getenv(asWorker) != "" {
		main()
		return
	}
	testnet.Main(m, nil)
}

func startWorker(n *testnet.Net, path string) (kill func()) {
	worker := exec.CommandContext(n.Ctx, os.Args[0], "-network", n.Layout.File,
		"-token", n.Layout.Token("port", netfile.AppToken), "-db", path)
	worker.Env, worker.Stderr = append(os.Environ(), asWorker+"=1"), os.Stderr
	n.Must(worker.Start())
	return func() { _, _ = worker.Process.Kill(), worker.Wait() }
}

// Each wave orders a pallet on each of many lanes. Two copies of the worker share the database,
// and one is killed in each wave, while its votes await finality.
func TestTwoCopiesAndTheirRestartsOversellNothing(t *testing.T) {
	const waves, lanes, stock = 4, 8, 25
	port := testnet.Ledger("port", [2]string{"warehouse", "worker"})
	port.FinalityMS = 300
	n := testnet.Start(t, testnet.Ledger("bank"), port)
	path := filepath.Join(t.TempDir(), "warehouse.db")
	w, _, err := openWarehouse(n.Ctx, path, stock)
	n.Must(err)
	defer w.db.Close()
	kills := [2]func(){startWorker(n, path), startWorker(n, path)}
	defer func() { kills[0](); kills[1]() }()

	bank, atPort := n.Client("bank"), n.Client("port")
	var orders []*client.Pending
	for wave := range waves {
		sender := bank.NewSender()
		for lane := range uint8(lanes) {
			pending, err := sender.Send(n.Ctx, client.Call{
				From: "echo", To: "port/warehouse", Lane: lane, Payload: []byte(`{"shipment": "s", "pallets": 1}`),
			})
			n.Must(err)
			orders = append(orders, pending)
		}
		n.Until("the wave has arrived", func() bool {
			pairs, err := atPort.Pairs(n.Ctx, &ferryv1.Pair{From: "bank/echo", To: "port/warehouse", Lane: lanes - 1})
			return err == nil && pairs[0].Received > uint64(wave)
		})
		kills[wave%2]()
		kills[wave%2] = startWorker(n, path)
	}

	executed := 0
	for _, pending := range orders {
		saved, err := pending.Wait(n.Ctx)
		n.Must(err)
		status, err := bank.Await(n.Ctx, "echo", saved)
		if n.Must(err); status.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
			executed++
		}
	}
	var count, left int
	n.Until("the workers have committed all", func() bool {
		n.Must(w.db.QueryRow(`SELECT (SELECT count(*) FROM shipped), stock FROM state`).Scan(&count, &left))
		return count >= executed
	})
	if executed != stock || count != stock || left != 0 {
		t.Errorf("of %d pallets, %d were promised, %d are shipped and %d are left", stock, executed, count, left)
	}
}

// The worker is killed while each wave of orders is in flight. The stock runs out in the last.
func TestKilledWorkerShipsEachOrderOnce(t *testing.T) {
	const waves, wave, stock = 6, 500, 2750
	n := testnet.Start(t, testnet.Ledger("bank"), testnet.Ledger("port", [2]string{"warehouse", "worker"}))
	path := filepath.Join(t.TempDir(), "warehouse.db")
	w, _, err := openWarehouse(n.Ctx, path, stock)
	n.Must(err)
	defer w.db.Close()
	shipped := func() (count int) {
		n.Must(w.db.QueryRow(`SELECT count(*) FROM shipped`).Scan(&count))
		return count
	}
	start := func() (kill func()) { return startWorker(n, path) }

	bank := n.Client("bank")
	sender, sent := bank.NewSender(), 0
	for range waves {
		kill, before := start(), shipped()
		// Orders keep coming, so the kill finds some offered, some voted on and some decided.
		for end := sent + wave; sent < end; sent++ {
			payload := fmt.Appendf(nil, `{"shipment": "%d", "pallets": 1}`, sent+1)
			pending, err := sender.Send(n.Ctx, client.Call{From: "echo", To: "port/warehouse", Payload: payload})
			n.Must(err)
			if sent%100 == 0 {
				_, err = pending.Wait(n.Ctx)
				n.Must(err)
			}
		}
		n.Until("the worker ships", func() bool { return shipped() > before })
		kill()
	}
	defer start()()

	index := uint64(0)
	for res, err := range bank.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{}) {
		n.Must(err)
		for _, o := range res.Outcomes {
			if index++; o.Index != index || (o.Verdict == ferryv1.Verdict_VERDICT_EXECUTED) != (index <= stock) {
				t.Fatalf("outcome %d with a stock of %d: %v", index, stock, o)
			}
		}
		if index == waves*wave {
			break
		}
	}
	n.Until("the worker has committed all", func() bool { return shipped() >= stock })

	rows, err := w.db.Query(`SELECT call, shipment FROM shipped ORDER BY rowid`)
	n.Must(err)
	defer rows.Close()
	count, left := 0, -1
	for rows.Next() {
		var call int
		var shipment string
		n.Must(rows.Scan(&call, &shipment))
		if count++; call != count || shipment != strconv.Itoa(count) {
			t.Fatalf("row %d is call %d, shipment %s", count, call, shipment)
		}
	}
	n.Must(rows.Err())
	n.Must(w.db.QueryRow(`SELECT stock FROM state`).Scan(&left))
	if count != stock || left != 0 {
		t.Errorf("shipped %d of %d pallets, and %d are left", count, stock, left)
	}
}
