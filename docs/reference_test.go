package docs_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, testnet.Troublesome()) }

// found lists the first group of each match.
func found(pattern, text string) (names []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func get(t *testing.T, url string) (int, string) {
	t.Helper()
	response, err := http.Get(url)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(body)
}

func startConnector(t *testing.T, o *testnet.Operator) {
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(service.Close)
	secret := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(secret, []byte("whsec_"+strings.Repeat("abcd", 11)), 0o600))
	p, err := o.Group.Start(launch.Spec{Name: "hook", Log: secret + ".log", Args: []string{
		"connect", "webhook", "port/echo", "--dir", o.Layout.Dir, "--from-block", "1", "--url", service.URL,
		"--secret-file", secret,
	}})
	must(t, err)
	must(t, p.WaitReady(t.Context()))
}

func TestMetricsPageAndAlertsMatchRunningProcesses(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK("member", "init", "bank", "--engine", "comet", "--validators", "2", "--block-ms", "200", "--relays", "1")
	o.OK(append([]string{"member", "init", "port", "--relays", "0"}, testnet.Quick...)...)
	o.OK("member", "assemble", filepath.Join(o.Layout.Dir, "bank.member.toml"),
		filepath.Join(o.Layout.Dir, "port.member.toml"))
	becomes := func(process string, want int) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			if code, _ := get(t, "http://"+o.Group.Process(process).Telemetry()+"/readyz"); code == want {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("/readyz of %s stays %d", process, code)
			}
		}
	}
	o.Start("bank.node0", "port.gateway0")
	becomes("bank.node0", http.StatusServiceUnavailable)
	becomes("port.gateway0", http.StatusServiceUnavailable)
	o.Start()
	o.Expect("call port/echo bank/echo", 0, "executed")
	startConnector(t, o)

	var scraped string
	for _, p := range o.Group.Processes() {
		becomes(p.Name, http.StatusOK)
		_, text := get(t, "http://"+p.Telemetry()+"/metrics")
		scraped += text
	}
	const name = `\b(ferry_[a-z_]+)`
	exported, page, alerts := found("# TYPE "+name, scraped), read(t, "on-call/metrics.md"),
		read(t, "../deploy/prometheus/alerts.yml")
	for _, metric := range found(name, page+alerts+read(t, "on-call/runbook.md")) {
		if !slices.Contains(exported, metric) && !strings.Contains(scraped, "\n"+metric+"{") {
			t.Errorf("no process exports %s", metric)
		}
	}
	for _, metric := range exported {
		if !slices.Contains(found(name, page), metric) {
			t.Errorf("metrics.md lacks %s", metric)
		}
	}
	for _, labelled := range found(`(ferry_[a-z_]+\{[a-z]+)`, page+alerts) {
		if !regexp.MustCompile(strings.Replace(labelled, "{", `(_count)?\{(.*,)?`, 1) + "=").MatchString(scraped) {
			t.Errorf("no process exports %s}", labelled)
		}
	}
	for _, alert := range found("`(Ferry[A-Z]\\w+)`", read(t, "on-call/runbook.md")) {
		if !strings.Contains(alerts, "alert: "+alert+"\n") {
			t.Errorf("the runbook names %s, which is no alert", alert)
		}
	}
}

func TestPagesAndUnitsMatchTheCommandLine(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	page, help := read(t, "operate/cli.md"), ""
	var visit func(path []string)
	visit = func(path []string) {
		text := o.OK(append(slices.Clone(path), "--help")...)
		help += text
		_, listing, _ := strings.Cut(text, "[command]\n")
		for _, command := range found(`(?m)^  ([a-z]+)  +[A-Z]`, listing) {
			if command == "help" || command == "completion" {
				continue
			}
			if !regexp.MustCompile("[` |]" + command + "[` \\\\]").MatchString(page) {
				t.Errorf("cli.md lacks the command %s %s", path, command)
			}
			visit(append(slices.Clone(path), command))
		}
	}
	visit(nil)

	const flag = `(--[a-z][a-z-]+)`
	// other programs'
	known := append(found(flag, help), "--pinnedpubkey", "--cacert", "--system", "--home-dir", "--now")
	units, err := filepath.Glob("../deploy/systemd/*.service")
	must(t, err)
	for _, file := range append(units,
		"operate/cli.md", "operate/network-file.md", "operate/deployment.md",
		"on-call/runbook.md", "on-call/recovery.md", "on-call/metrics.md", "on-call/console.md") {
		for _, named := range found(flag, read(t, file)) {
			if !slices.Contains(known, named) {
				t.Errorf("%s names %s, which no command takes", file, named)
			}
		}
	}
}

func TestTheChangelogBeginsWithTheProgramsRelease(t *testing.T) {
	t.Parallel()
	newest := regexp.MustCompile(`(?m)^## (.+)$`).FindStringSubmatch(read(t, "../CHANGELOG.md"))[1]
	testnet.New(t).Expect("version", 0, "ferry "+newest+" ")
}

func TestNetworkFilePageMatchesTheFile(t *testing.T) {
	t.Parallel()
	page := read(t, "operate/network-file.md")
	source := read(t, "../internal/network/netfile/netfile.go") + read(t, "../internal/network/netfile/edition.go") +
		read(t, "../internal/wire/registry/terms.go")
	for _, field := range found(`toml:"(\w+)`, source) {
		if !strings.Contains(page, "`"+field+"`") {
			t.Errorf("network-file.md lacks the field %s", field)
		}
	}
	// The example is valid once its keys are filled out.
	file := filepath.Join(t.TempDir(), "network.toml")
	must(t, os.WriteFile(file,
		[]byte(strings.ReplaceAll(fence.FindStringSubmatch(page)[3], "…", strings.Repeat("0", 58))), 0o600))
	testnet.New(t).Expect("validate "+file, 0, "The network harbour is valid")
}
