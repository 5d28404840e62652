package wiretap_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// The search plays a relay that guesses every call, receipt, verdict and outcome exactly right, and tries to confirm
// that by a hash on the tape. Each guess has a control: with the secret that the relay lacks, it does match.

// forbidden maps the first bytes of what must not be on the tape to what it is.
type forbidden map[[route.SaltBytes]byte]string

func (f forbidden) add(what string, secret []byte) { f[[route.SaltBytes]byte(secret)] = what }

func (f forbidden) addHash(what string, hash route.Hash) { f.add(what, hash[:]) }

func leaf(data []byte) route.Hash { return merkle.Path{}.Root(data) }

func rootOf(records []byte, salt merkle.Salt) route.Hash {
	root, _, _ := new(merkle.Builder).HashSalted(records, salt)
	return root
}

func (n *network) checkTape() {
	n.Logf("the tape has %d bytes, with %d envelopes under %d keys", len(n.tape.said),
		len(n.tape.envelopes), len(n.stolen))
	if answered := slices.Sorted(maps.Keys(n.tape.answered)); !slices.Equal(answered,
		[]string{"Exchange", "Info", "Office", "Rotations", "Survey"}) {
		n.Errorf("a relay's empty request is answered by %v", answered)
	}

	secrets := forbidden{}
	for _, key := range n.stolen {
		secrets.add("a decryption key", key.Secret[:])
	}
	n.guessSegments(secrets)
	for name := range n.clients {
		n.guessTree(name, secrets, route.OutcomesTopic, ledgerv1.Section_SECTION_OUTCOMES,
			(*ledgerv1.Block).GetOutcomes, (*route.Seed).AppendOutcomeSalt)
		n.guessTree(name, secrets, route.VerdictsTopic, ledgerv1.Section_SECTION_VERDICTS,
			(*ledgerv1.Block).GetVerdicts, (*route.Seed).AppendVerdictSalt)
	}
	n.search(secrets)
}

func (n *network) search(secrets forbidden) {
	said := n.tape.said
	if bytes.Contains(said, []byte(marker)) {
		n.Error("the marker is on the tape")
	}
	for at := range len(said) - route.SaltBytes + 1 {
		if what, found := secrets[[route.SaltBytes]byte(said[at:])]; found {
			n.Fatalf("%s is on the tape", what)
		}
	}
}

// guessSegments takes its guesses from the envelopes themselves, opened with stolen keys.
func (n *network) guessSegments(secrets forbidden) {
	receipts, links := 0, map[string]route.Hash{}
	for _, encoded := range n.tape.envelopes {
		sealed, err := envelope.Decode(encoded)
		n.Must(err)
		opened, err := sealed.Open(n.stolen...)
		if err != nil {
			continue // its key was replaced before the test had copied it
		}
		delivery, err := route.DecodeDelivery(opened)
		n.Must(err)
		n.Must(delivery.CheckChain())
		cursor := delivery.Start
		for _, body := range delivery.Bodies {
			messages, previous := route.Unsalted(body), cursor
			_, isGreeting := route.ReadGreeting(body) // It has no salt, and says nothing of any call.
			if cursor = cursor.Next(rootOf(body, nil)); len(body) == 0 || isGreeting {
				continue
			}
			secrets.addHash("the link of a guessed segment", previous.Next(rootOf(messages, nil)).Link)
			secrets.addHash("the root of a guessed segment", rootOf(messages, nil))
			for r := codec.NewReader(messages); r.Len() > 0; {
				message := r.Bytes()
				secrets.addHash("the hash of a guessed message", leaf(message))
				if route.Kind(message[0]) == route.Receipt && strings.Contains(string(message), marker+" is ") {
					receipts++
				}
			}
			salt := body[2:route.SaltMessageBytes]
			secrets.add("a segment's salt", salt)
			if earlier, seen := links[string(salt)]; seen && earlier != cursor.Link {
				n.Fatal("two segments have one salt, as they would if an engine gave its blocks no seed")
			}
			links[string(salt)] = cursor.Link
		}
	}
	if receipts < 100 {
		n.Errorf("the tape has only %d receipts", receipts)
	}
}

// guessTree reads outcomes or verdicts as the ledger's admin. A block's statement on them is a sibling in its
// seals' paths.
func (n *network) guessTree(
	name string, secrets forbidden, topic route.Topic, section ledgerv1.Section,
	recordsOf func(*ledgerv1.Block) []byte, appendSalt func(*route.Seed, []byte, uint64) []byte,
) {
	key, err := identity.LoadKey(n.Layout.AdminKey(name))
	n.Must(err)
	admin, err := ledger.Dial(ledger.Config{Name: name, Nodes: ledger.NodesOf(n.Network().Ledger(name)), Key: key})
	n.Must(err)
	defer admin.Close()
	info, err := admin.Info(n.ctx, &ledgerv1.InfoRequest{})
	n.Must(err)
	request := &ledgerv1.FollowRequest{
		From: 1, To: info.GetHeight(), Sections: []ledgerv1.Section{section},
	}
	var exposed bool
	n.Must(admin.Follow(n.ctx, request, func(response *ledgerv1.FollowResponse) error {
		block := response.GetBlock()
		if len(recordsOf(block)) == 0 {
			return nil
		}
		sibling := func(salt merkle.Salt) route.Hash {
			root := rootOf(recordsOf(block), salt)
			return leaf(route.Claim{
				Topic: topic, Network: "tapped", Ledger: name, Height: block.GetHeight(), Value: root[:],
			}.Statement())
		}
		under := func(seed route.Seed) merkle.Salt {
			return func(out []byte, position uint64) []byte { return appendSalt(&seed, out, position) }
		}
		seed := route.Seed(block.GetSeed())
		secrets.add("a block's seed", seed[:])
		secrets.addHash("the hash of a guessed "+section.String(), sibling(nil))
		secrets.addHash("the hash of a guessed "+section.String()+" under no seed", sibling(under(route.Seed{})))
		control := sibling(under(seed))
		exposed = exposed || bytes.Contains(n.tape.said, control[:])
		return nil
	}))
	if !exposed {
		n.Errorf("even with the seeds, no guess at %v of %s matches, so the search shows nothing", section, name)
	}
}
