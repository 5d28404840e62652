package directory

import (
	"fmt"
	"reflect"
	"testing"
)

func TestOnlyWhatOverAThirdSayOfTheArchiveCounts(t *testing.T) {
	at := func(place string, edition uint64, bound bool, left ...string) Archive {
		return Archive{Settings{Place: place, OffSite: true}, bound, edition, left}
	}
	old, moved := at("a", 0, true), at("b", 1, true, "a")
	for name, c := range map[string]struct {
		said []Archive
		want *Archive
	}{
		"a move that has reached two":  {[]Archive{old, old, moved, moved}, &moved},
		"one that claims a later move": {[]Archive{old, old, at("x", 9, true)}, &old},
		"one that adds a former place": {[]Archive{at("b", 1, true, "a", "copy"), moved}, &moved},
		"one that claims a binding":    {[]Archive{old, at("a", 0, false)}, new(at("a", 0, false))},
		"two places of one edition":    {[]Archive{old, old, at("b", 0, true), at("b", 0, true)}, nil},
		"too few":                      {[]Archive{old, moved}, nil},
	} {
		got, agreed := agreedArchive(c.said, 2)
		if agreed != (c.want != nil) || agreed && !reflect.DeepEqual(got, *c.want) {
			t.Errorf("%s gave %+v, %v", name, got, agreed)
		}
	}
}

func TestALedgerRemembersItsFirstArchiveAndItsLatest(t *testing.T) {
	var a Archive
	for i := range 2 * mostLeft {
		a = a.MovedTo(Settings{Place: fmt.Sprint(i)})
	}
	if len(a.Left) != mostLeft || a.Left[0] != "0" || a.Left[mostLeft-1] != fmt.Sprint(2*mostLeft-2) {
		t.Errorf("it has left %q", a.Left)
	}
}
