package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

func (a *app) dealCommand() *cobra.Command {
	var call client.Call
	cmd := &cobra.Command{
		Use:   "deal FROM TO PAYLOAD TO PAYLOAD...",
		Short: "Call services on two to eight ledgers, all or nothing",
		Long: "Call services on two to eight other ledgers, so that all of them commit or none does. The exit code " +
			"is 0 only if the deal is executed, or with --detach, saved.",
		Example: `  ferry deal bank/echo port/echo hello customs/echo there --terms "shipment S1"
  ferry deal bank/payments carrier/cargo cargo.json port/gate gate.json --payload-files --key sale-s1`,
		Args: Arguments(1+2*limit.LeastDealLegs, 1+2*limit.DealLegs),
	}
	detach := addCallFlags(cmd, &call)
	inFiles := cmd.Flags().Bool("payload-files", false, "take each PAYLOAD, and the terms, as the name of a file")
	terms := cmd.Flags().String("terms", "", "show this `text`, of up to 1 KiB, to every leg and in the deal's proof")
	attached := cmd.Flags().StringArray("attach", nil,
		"upload a file and attach it to one leg, written `TO=FILE` or TO=id:ID; may be repeated")
	var files [][]string
	content := func(given string) ([]byte, error) {
		if *inFiles {
			return readPayload(cmd, nil, given)
		}
		return []byte(given), nil
	}
	cmd.PreRunE = func(cmd *cobra.Command, args []string) (err error) {
		if len(args)%2 == 0 {
			return usageError{errors.New("each leg is a service and a payload, and the last has no payload")}
		}
		var legs []contract.Leg
		for leg := range slices.Chunk(args[1:], 2) {
			if err := a.checkCall(args[0], leg[0], call); err != nil {
				return err
			}
			payload, err := content(leg[1])
			if err != nil {
				return err
			}
			call.Legs = append(call.Legs, client.Leg{To: leg[0], Lane: call.Lane, Payload: payload})
			legs = append(legs, contract.Leg{To: txn.AddressOf(leg[0]), Payload: payload})
		}
		if cmd.Flags().Changed("terms") {
			if call.Terms, err = content(*terms); err != nil {
				return err
			} else if len(call.Terms) == 0 { // A script's unset variable must not make a deal without them.
				return usageError{errors.New("the terms are empty")}
			}
		}
		op := txn.Op{Kind: txn.Send, Service: "any", Key: "any", Terms: call.Terms}
		op.SetLegs(legs)
		if call.Lane, err = 0, op.Validate(); err != nil {
			return usageError{err}
		}
		files, err = filesOfLegs(call.Legs, *attached)
		return err
	}
	return a.appCommand(cmd, func(_ context.Context, c *client.Client, args []string) error {
		call.From = args[0]
		return a.sendCall(cmd, c, call, *detach, files...)
	})
}

func writeTerms(w io.Writer, terms inspect.Data) {
	if len(terms) > 0 {
		fmt.Fprintf(w, "terms\t%q\n", terms)
	}
}

// writeLegs writes nothing for nil. A proof or an outcome holds for every leg, whatever was last heard from it.
func writeLegs(w io.Writer, deal *inspect.Deal, reason string) {
	if deal == nil {
		return
	}
	fmt.Fprintf(w, "deal\t%s\n", deal.ID)
	writeTerms(w, deal.Terms)
	for _, leg := range deal.Legs {
		fmt.Fprintf(w, "leg\t%s index %d", leg.Pair, leg.Index)
		if leg.State == "rolled back" && reason == "refused" {
			fmt.Fprint(w, ", which said no")
		} else if leg.State == "rolled back" {
			fmt.Fprint(w, ", which did not prepare")
		}
		fmt.Fprintln(w)
		writeAttachments(w, "attached", leg.Attachments)
	}
}
