package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestOnlyMembersThatClashWithEarlierOnesAreLeftOut(t *testing.T) {
	var parts []*netfile.Network
	for i := range 20 {
		listed := netfile.Member{Name: fmt.Sprint("m", i), Key: identity.PublicKey{1, byte(i)}}
		parts = append(parts, &netfile.Network{Name: "test", Members: []netfile.Member{listed}})
	}
	parts[7].Members[0].Key, parts[19].Members[0].Name = parts[2].Members[0].Key, "m3.inside"
	parts[12].Members[0].Name = "m7.inside" // It clashes only with one that is left out.
	network, clashes := withParts(new(netfile.Network), parts)
	var leftOut []string
	for _, clash := range clashes {
		name, _, _ := strings.Cut(clash.Error(), ":")
		leftOut = append(leftOut, name)
	}
	if !slices.Equal(leftOut, []string{"m7", "m3.inside"}) || len(network.Members) != 18 || network.Validate() != nil {
		t.Errorf("it kept %v, and left out %v", network.Members, clashes)
	}
}
