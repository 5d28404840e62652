package pods

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

func write(t *testing.T, path, content string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAPodKeepsItsOwnAnchorAndTakesTheRest(t *testing.T) {
	admin, pod := netfile.In(t.TempDir()), netfile.In(t.TempDir())
	for _, path := range []string{
		admin.File, admin.AnchorFile("a"), admin.AnchorFile("b"), admin.SeenFile("a.gateway0"),
	} {
		write(t, path, "the admin's")
	}
	write(t, pod.File, "the pod's")
	write(t, pod.AnchorFile("a"), "the pod's")
	values, err := Describe(admin, nil)
	if err == nil {
		err = Unpack(pod, values.Files)
	}
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]string{
		pod.File: "the admin's", pod.AnchorFile("a"): "the pod's", pod.AnchorFile("b"): "the admin's",
		pod.SeenFile("a.gateway0"): "",
	} {
		if got, _ := os.ReadFile(path); string(got) != want {
			t.Errorf("%s has %q, want %q", path, got, want)
		}
	}
}

func TestWhatNoPodCouldRunIsRefused(t *testing.T) {
	layout, large := netfile.In(t.TempDir()), make([]byte, mostPackedBytes)
	rand.Read(large)
	write(t, layout.File, string(large))
	write(t, layout.Watermark("a.node0"), "")
	node := []netfile.Process{{Role: netfile.RoleLedger, Name: "a.node0", Ledger: &netfile.Ledger{Engine: "sim"}}}
	_, tooLarge := Describe(layout, nil)
	_, simulated := Describe(layout, node)
	_, hasRun := Secrets(layout, node)
	for want, err := range map[string]error{
		"the chart holds 450": tooLarge, "only CometBFT": simulated, "has run on this machine": hasRun,
		"are not the files": Unpack(layout, []byte("text")),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAServiceKeepsOnlyAClustersOwnName(t *testing.T) {
	for host, want := range map[string]string{
		"a": "a", "a.port.svc": "a", "a.port.svc.cluster.local": "a", "A.port.example": "at-a-port-example",
		"192.0.2.1": "at-192-0-2-1", "2001:db8::1": "at-2001-db8-1",
	} {
		if got := serviceOf(host); got != want {
			t.Errorf("%s has the Service %s, want %s", host, got, want)
		}
	}
}

func TestLongNamesFitKubernetesAndStayApart(t *testing.T) {
	zone, ledger := strings.Repeat("production.", 6), strings.Repeat("harbour-", 6)
	a, b := serviceOf(zone+"a.example"), serviceOf(zone+"b.example")
	if len(a) > 63 || a == b {
		t.Errorf("two hosts have the Services %s and %s", a, b)
	}
	a, b = objectOf(netfile.Process{Name: ledger + "a.node0"}), objectOf(netfile.Process{Name: ledger + "a.node1"})
	if len(a) > 52 || a == b {
		t.Errorf("two nodes have the StatefulSets %s and %s", a, b)
	}
}

func TestAPodHasInnerAddressesOnlyWhileTheAdminHas(t *testing.T) {
	admin, pod := netfile.In(t.TempDir()), netfile.In(t.TempDir())
	write(t, admin.File, "")
	digests := map[string]bool{}
	for _, want := range []string{"inner", ""} {
		if write(t, netfile.InnerFile(admin.File), want); want == "" {
			_ = os.Remove(netfile.InnerFile(admin.File))
		}
		values, err := Describe(admin, nil)
		if err == nil {
			err = Unpack(pod, values.Files)
		}
		got, _ := os.ReadFile(netfile.InnerFile(pod.File))
		if err != nil || string(got) != want || digests[values.Digest] {
			t.Errorf("got %q and %v, want %q under a new digest", got, err, want)
		}
		digests[values.Digest] = true
	}
}
