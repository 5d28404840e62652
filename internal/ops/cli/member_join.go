package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/member"
)

func (a *app) memberJoinCommand() *cobra.Command {
	var flags memberFlags
	cmd := &cobra.Command{
		Use:   "join NAME HOST:PORT FINGERPRINT",
		Short: "Make a new member's keys and network file, from a running network",
		Long: `Fetch the members from a node of one of them, make your own keys, and write the network file.

The fingerprint is the network's, from that member's "ferry member list". Compare it with other members' too,
unless you trust that one to name the rest. To edit your terms or services first, run "ferry member init".`,
		Example: "  ferry member join customs a.port.example:7000 3e6e55a1-… --hosts ferry.customs.example " +
			"--base-port 7000 --archive https://s3.example.com/ferry/customs",
		Args: Arguments(3, 3),
	}
	flags.register(cmd)
	cmd.Flags().Lookup("name").Hidden = true
	leftOut := cmd.Flags().StringSlice("without", nil, "do not deal with these `members`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name, path := args[0], a.layout().File
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return hint.Next(cmp.Or(err, fmt.Errorf("%s exists", path)), "give another --dir")
		}
		roll, err := checkedRoll(cmd.Context(), args[1], args[2], true)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(roll.Entries, func(e directory.Entry) bool { return e.Record.Name == name }) {
			return hint.Next(fmt.Errorf("the network has or had a member named %s", name),
				"choose another name: one is never used twice")
		}
		flags.plan.Name = roll.Entries[0].Record.Network
		everyone, gone := slices.Clone(roll.Entries), []string{}
		roll.Entries = slices.DeleteFunc(roll.Entries, func(e directory.Entry) bool {
			if e.Gone {
				gone = append(gone, e.Record.Name)
			}
			return hasLeft(e) || slices.Contains(*leftOut, e.Record.Name)
		})
		network, unfit := networkOf(roll, "")
		if len(unfit) > 0 {
			return hint.Next(errors.Join(unfit...), "leave that member out with --without")
		}
		for _, record := range roll.Records() {
			network.StandFor(record)
		}
		if !netfile.Has(a.memberFile(name)) {
			if err := a.initMember(&flags, name, []string{name}); err != nil {
				return err
			}
		}
		if _, err := addMember(network, a.memberFile(name), network.NextEdition()); err != nil {
			return err
		}
		if err := checkAddressesUnused(network.Part(name), everyone); err != nil {
			return hint.Next(err, "members' network files keep every address for good: give yours other ports in %s, "+
				"and run this again", a.memberFile(name))
		}
		if network, err = create(path, network, roll); err != nil {
			return hint.Next(err, "put it right in %s, or leave a member out with --without, and run this again",
				a.memberFile(name))
		}
		l := network.Ledger(name)
		if l == nil || network.Member(name) == nil {
			return hint.Next(fmt.Errorf("%s describes no ledger with a record key", a.memberFile(name)),
				"send it to each member, for `ferry member add`")
		}
		own := directory.Entry{Record: network.Record(name), Root: network.TrustRoot(l, l.Validators)}
		if err := standFor(a.memberFile(name), own.Record); err != nil {
			return err
		}
		result := map[string]any{
			"network": path, "members": len(roll.Entries), "address": l.Nodes[0].Address,
			"fingerprint": own.ExactFingerprint(), "stable_fingerprint": own.Fingerprint(), "gone": gone,
		}
		return Print(cmd, result, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %s, with %s. Your secrets are in %s.\n\n", path,
				count(len(roll.Entries), "other member"), a.layout().Keys)
			if len(gone) > 0 {
				fmt.Fprintf(w, "Left out, on that node's word that they are gone for good: %s.\n\n",
					strings.Join(gone, ", "))
			}
			printPlaces(w, network)
			fmt.Fprintf(w, "Start your part:\tferry up%s\nThen have each member run:\t%s\n", a.pathFlags(),
				approveLine(l, own))
		})
	}
	return cmd
}

func hasLeft(e directory.Entry) bool { return e.Gone || e.Record.Standing != member.Active }

// checkAddressesUnused refuses a newcomer's part if a member that has left had one of its addresses. Nobody could
// approve it. The network's own checks cover the active members.
func checkAddressesUnused(own *netfile.Network, entries []directory.Entry) error {
	for _, e := range entries {
		part, err := netfile.PartOf(e.Record)
		if err != nil || !hasLeft(e) {
			continue
		}
		if err := errors.Join(part.Add(own, 0), part.Validate()); err != nil {
			return fmt.Errorf("it clashes with %s, which is %v: %w", e.Record.Name, standingOf(e), err)
		}
	}
	return nil
}

// standFor makes a member's file stand for the first record that its ledger has, so that those who add the file and
// those who approve a node hold the same.
func standFor(file string, first *member.Record) error {
	draft, err := netfile.Edit(file)
	if err != nil {
		return err
	}
	draft.StandFor(first)
	return draft.Save()
}

func (a *app) memberFetchCommand() *cobra.Command {
	var reseated []string
	cmd := &cobra.Command{
		Use:   "fetch HOST:PORT FINGERPRINT",
		Short: "Write the network file on a new machine of yours",
		Long: `Write the network file on a new machine, from a node of your own ledger.
If the file is there, bring its records up to date.

The fingerprint is the network's, from your "ferry member list".`,
		Args: Arguments(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			roll, err := checkedRoll(cmd.Context(), args[0], args[1], false)
			if err != nil {
				return err
			}
			path := a.layout().File
			network, err := netfile.Load(path)
			if err == nil {
				err = directory.Keep(path, network, roll.Records())
			} else if errors.Is(err, fs.ErrNotExist) {
				err = createFetched(cmd, path, roll, reseated)
			}
			if err != nil {
				return err
			}
			return Print(cmd, map[string]any{"network": path, "members": len(roll.Entries)}, func(w io.Writer) {
				fmt.Fprintf(w, "%s has the %s that %s knows.\n\nMake a process's key:\tferry member key%s NAME\n", path,
					count(len(roll.Entries), "member"), roll.Ledger, a.pathFlags())
			})
		},
	}
	cmd.Flags().StringSliceVar(&reseated, "validators", nil,
		"the `keys` of your ledger's present validators, if it was ever reseated")
	return cmd
}

// checkedRoll takes the stable fingerprint only if earlier records will do. They will not for a member's own machine,
// which would take removed nodes for its siblings.
func checkedRoll(ctx context.Context, address, fingerprint string, earlierWillDo bool) (*directory.Roll, error) {
	roll, err := readRoll(ctx, address)
	if err != nil {
		return nil, err
	}
	matches := func(r *directory.Roll) bool {
		return r.ExactFingerprint() == fingerprint || earlierWillDo && r.Fingerprint() == fingerprint
	}
	if !matches(roll) {
		if roll, err = roll.BeforeRenewals(ctx, matches); err != nil {
			return nil, hint.Next(err, "nothing was written: run this again")
		}
	}
	if roll == nil || len(roll.Entries) == 0 {
		return nil, hint.Next(fmt.Errorf("the members that the node at %s names do not have that fingerprint", address),
			"nothing was written: ask for the fingerprint that `ferry member list` now shows there for this command")
	}
	return roll, nil
}

// createFetched needs only the machine's own member to be sound, since its processes ask their ledger whom to trust.
func createFetched(cmd *cobra.Command, path string, roll *directory.Roll, reseated []string) error {
	network, unfit := networkOf(roll, roll.Ledger)
	if network.Ledger(roll.Ledger) == nil {
		return hint.Next(errors.Join(append(unfit, fmt.Errorf("%.64q has no sound record of itself", roll.Ledger))...),
			"have its admin run `ferry member publish`")
	}
	for _, reason := range unfit {
		fmt.Fprintf(cmd.ErrOrStderr(), "This machine cannot verify the proofs of %v\n", reason)
	}
	l := network.Ledger(roll.Ledger)
	if len(reseated) > 0 { // No attested rotation leads to them from the first validators.
		keys, err := parseKeys(reseated)
		if err != nil {
			return err
		}
		l.Rotations = []netfile.Rotation{{Edition: network.NextEdition(), Validators: keys, Reseated: true}}
	}
	if err := network.LoadInner(path); err != nil {
		return err
	}
	archive, err := directory.AskArchive(cmd.Context(), directory.Of(network, l), nil)
	if err != nil {
		return hint.Next(err, "nothing was written: run this again once its nodes are up, all with the same "+
			"`archive`; if the ledger was ever reseated, add its present --validators")
	}
	// The machine may belong to another ledger after all. Its node must then ask, and not take it that there is none.
	for i := range network.Ledgers {
		network.Ledgers[i].Archive = netfile.WithheldArchive
	}
	l.Archive = archive.Place
	if _, err = create(path, network, roll); err != nil || !l.Traits().Consensus {
		return err
	}
	// The file has the ledger's first validators, who may long have retired. The fingerprint covers the present ones.
	own := slices.IndexFunc(roll.Entries, func(e directory.Entry) bool { return e.Record.Name == roll.Ledger })
	return directory.Of(network, l).KeptIn(netfile.Layout{File: path}).Origin.Trust(roll.Entries[own].Root)
}

// networkOf makes a network of a roll, without the members whose records are garbled or clash with those before
// them. The member named own comes first.
func networkOf(roll *directory.Roll, own string) (network *netfile.Network, unfit []error) {
	var parts []*netfile.Network
	for _, entry := range roll.Entries {
		switch part, err := entry.Part(); {
		case err != nil:
			unfit = append(unfit, fmt.Errorf("%s: %w", entry.Record.Name, err))
		case entry.Record.Name == own:
			// Other members' ledgers get their present validators, and the machine's own its first.
			published, _ := netfile.PartOf(entry.Record) // Part has checked it.
			part.Ledgers, parts = published.Ledgers, slices.Insert(parts, 0, part)
		default:
			parts = append(parts, part)
		}
	}
	network, clashes := withParts(new(netfile.Network), parts)
	return network, append(unfit, clashes...)
}

// withParts validates all the parts together, and halves them only to find those that clash.
func withParts(network *netfile.Network, parts []*netfile.Network) (_ *netfile.Network, clashes []error) {
	if len(parts) == 0 {
		return network, nil
	}
	larger := *network
	larger.Name = cmp.Or(larger.Name, parts[0].Name)
	var err error
	for _, part := range parts {
		err = cmp.Or(err, larger.Add(part, part.Members[0].Joined))
	}
	if err = cmp.Or(err, larger.Validate()); err == nil {
		return &larger, nil
	}
	if len(parts) == 1 {
		return network, []error{fmt.Errorf("%s: %w", parts[0].Members[0].Name, err)}
	}
	network, clashes = withParts(network, parts[:len(parts)/2])
	network, later := withParts(network, parts[len(parts)/2:])
	return network, append(clashes, later...)
}

// create writes a network file and the records that it was made from, and loads them.
func create(path string, network *netfile.Network, roll *directory.Roll) (*netfile.Network, error) {
	if err := network.Create(path); err != nil {
		return nil, err
	}
	// Even a record that changes no machine names its ledger's first validators, for `ferry verify`.
	if err := netfile.Keep(path, roll.Records()...); err != nil {
		return nil, err
	}
	return netfile.Load(path)
}
