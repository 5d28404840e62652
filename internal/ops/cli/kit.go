package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/kit"
)

// gathered is the result of `kit`.
type gathered struct {
	File      string   `json:"file"`
	Processes []string `json:"processes"`
	// Secrets are the paths of people's keys and apps' tokens.
	Secrets []string `json:"secrets"`
	// Outside are the paths of keys that are in an HSM.
	Outside []string `json:"outside"`
	// Lacks names the other processes of the members whose keys the kit has.
	Lacks []string `json:"lacks"`
}

func (a *app) kitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "kit FILE [PROCESS...]",
		Short: "Gather the files of this machine that cannot be made again",
		Long: `Write a tar archive with the network file, the members' records, and every key and token that is here.
If you name processes, it has only their keys, and is what their machine needs. The archive is not encrypted.

Unpack it with tar in an empty network directory. With its bucket, a member's kits bring it back from any loss.`,
		GroupID: GroupAdmin,
		Args:    Arguments(1, math.MaxInt),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
			// A directory that is absent may be a disk that is not mounted.
			if _, err := os.Stat(filepath.Dir(args[0])); err != nil {
				return hint.Next(err, "make or mount the kit's directory")
			}
			files, result, err := a.gather(network, args[1:])
			if err != nil {
				return err
			}
			packed, err := files.Pack(time.Now())
			if err != nil {
				return err
			}
			result.File, result.Outside = args[0], files.Outside()
			if err := identity.WriteSecret(result.File, packed); errors.Is(err, fs.ErrExist) {
				return hint.Next(fmt.Errorf("%s exists, and may have the only copy of a key", result.File),
					"give the new kit another name")
			} else if err != nil {
				return err
			}
			return Print(cmd, result, result.print)
		}),
	}
}

// gather takes the named processes' keys, or with no names every key that is here.
func (a *app) gather(network *netfile.Network, names []string) (kit.Kit, *gathered, error) {
	layout, all := a.layout(), a.withNotedRelays(network)
	for _, name := range names {
		if !slices.ContainsFunc(all, func(p netfile.Process) bool { return p.Name == name }) {
			return nil, nil, hint.Next(fmt.Errorf("the network file has no process %q", name),
				"list them with `ferry validate%s`", a.pathFlags())
		}
	}
	result := &gathered{Processes: []string{}, Secrets: []string{}, Lacks: []string{}}
	files, err := kit.New(layout)
	if err == nil && len(names) == 0 {
		var secrets []string
		secrets, err = files.AddPeople(layout)
		unlisted, unread := files.AddUnlisted(layout, all)
		result.Secrets, result.Processes = append(result.Secrets, secrets...), append(result.Processes, unlisted...)
		err = errors.Join(err, unread)
	}
	if err != nil {
		return nil, nil, err
	}
	ours := map[string]bool{}
	for _, p := range all {
		isHere := netfile.Has(layout.ProcessKeys(p.Name)) && !a.isReplaced(p)
		if slices.Contains(names, p.Name) || len(names) == 0 && isHere {
			if err := files.AddProcess(layout, p); err != nil {
				return nil, nil, err
			}
			result.Processes, ours[memberOf(p)] = append(result.Processes, p.Name), true
		}
	}
	if len(result.Processes)+len(result.Secrets) == 0 {
		return nil, nil, hint.Next(fmt.Errorf("%s holds no key", layout.Keys), "name the keys directory with --keys")
	}
	for _, p := range all {
		isOurs := ours[memberOf(p)] || len(names) == 0 && netfile.Has(layout.AdminKey(memberOf(p)))
		if isOurs && !slices.Contains(result.Processes, p.Name) {
			result.Lacks = append(result.Lacks, p.Name)
		}
	}
	return files, result, nil
}

// withNotedRelays lists the network's processes. A machine with only relays has later records only in their notes,
// which count here for a relay whose key is on this machine.
func (a *app) withNotedRelays(network *netfile.Network) []netfile.Process {
	all := network.Processes()
	for _, noted := range network.With(netfile.Noted(a.layout().File)...).Processes() {
		if noted.Role != netfile.RoleRelay {
			continue
		} else if _, err := identity.LoadKeyFor(a.layout().ProcessKey(noted.Name), noted.Key); err != nil {
			continue
		}
		if at := slices.IndexFunc(all, func(p netfile.Process) bool { return p.Name == noted.Name }); at < 0 {
			all = append(all, noted)
		} else if all[at].Role == netfile.RoleRelay {
			all[at] = noted
		}
	}
	return all
}

// memberOf goes by the name for a relay, which has no ledger.
func memberOf(p netfile.Process) string {
	if p.Ledger != nil {
		return p.Ledger.Name
	}
	member, _, _ := strings.Cut(p.Name, ".")
	return member
}

func (g *gathered) print(w io.Writer) {
	fmt.Fprintf(w, "Wrote %s. It is not encrypted, so keep it secret, and away from these machines. It has:\n", g.File)
	fmt.Fprintln(w, "  the network file and the members' records")
	for _, name := range g.Processes {
		fmt.Fprintln(w, "  the keys of", name)
	}
	for _, path := range g.Secrets {
		fmt.Fprintln(w, " ", path)
	}
	if len(g.Outside) > 0 {
		fmt.Fprintln(w, "It has only the public half of these keys, so back up their HSM too:")
		fmt.Fprintln(w, " ", strings.Join(g.Outside, "\n  "))
	}
	if len(g.Lacks) > 0 {
		fmt.Fprintf(w, "Other kits must have the keys of %s.\n", strings.Join(g.Lacks, ", "))
	}
	fmt.Fprintln(w, "Keep the bucket's credentials with it.")
}
