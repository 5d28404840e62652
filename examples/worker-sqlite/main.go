// Worker-sqlite serves a warehouse's orders as a Ferry worker, and keeps its books in SQLite.
//
// It may be killed at any moment, or run twice: each order leaves the stock exactly once, and none is oversold.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"

	"tidewater.example/ferry/client"
)

func main() {
	network := flag.String("network", "ferry-net/network.toml", "the network file")
	ledger := flag.String("ledger", "port", "the worker's ledger")
	service := flag.String("service", "warehouse", "the worker's service")
	tokenFile := flag.String("token", "ferry-net/keys/ledgers/port/tokens/app.token", "the file that holds the token")
	database := flag.String("db", "warehouse.db", "the database, which is made if it is missing")
	stock := flag.Int64("stock", 1000, "the pallets in a new database")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := func() error {
		token, err := os.ReadFile(*tokenFile)
		if err != nil {
			return err
		}
		ferry, err := client.Open(*network, *ledger, string(token))
		if err != nil {
			return err
		}
		defer ferry.Close()
		w, cursor, err := openWarehouse(ctx, *database, *stock)
		if err != nil {
			return err
		}
		defer w.db.Close()
		return ferry.Work(ctx, client.Worker{
			Service: *service, Cursor: cursor, Vote: w.vote, Commit: w.commit, MaxRun: 256, Shared: true,
		})
	}()
	if !errors.Is(err, context.Canceled) && ctx.Err() == nil {
		log.Fatal(err)
	}
}
