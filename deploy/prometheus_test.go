package deploy_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, testnet.Troublesome()) }

func program(t *testing.T, name string, args ...string) *exec.Cmd {
	need.Program(t, name)
	return exec.CommandContext(t.Context(), name, args...)
}

func TestTheRulesPassTheirCases(t *testing.T) {
	for _, args := range []string{"check config prometheus/prometheus.yml", "test rules prometheus/alerts_test.yml"} {
		if said, err := program(t, "promtool", strings.Fields(args)...).CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, said)
		}
	}
}

// scrape starts a Prometheus with the shipped rules on all of a network's processes, and returns its address.
func scrape(t *testing.T, o *testnet.Operator) string {
	rules, err := filepath.Abs("prometheus/alerts.yml")
	o.Must(err)
	config := fmt.Sprintf("global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [%q]\n"+
		"scrape_configs:\n- job_name: ferry\n  static_configs:\n", rules)
	for _, p := range o.Group.Processes() {
		config += fmt.Sprintf("  - {targets: [%q], labels: {process: %q}}\n", p.Telemetry(), p.Name)
	}
	dir := t.TempDir()
	o.Must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	server := program(t, "prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", dir, "--web.listen-address", "127.0.0.1:0")
	log, err := server.StderrPipe()
	o.Must(err)
	o.Must(server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	listening := regexp.MustCompile(`"Listening on" .*address=(\S+)`)
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if found := listening.FindStringSubmatch(lines.Text()); found != nil {
			go func() { _, _ = io.Copy(io.Discard, log) }()
			return found[1]
		}
	}
	t.Fatal("Prometheus has ended without listening")
	return ""
}

// answers waits until a query gives some series.
func answers(t *testing.T, address, query string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if strings.Contains(string(body), `"metric"`) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s gives %s", query, body)
		}
	}
}

func TestARealPrometheusFiresTheAlertsAndFillsTheDashboard(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet", "--validators", "1", "--service", "customs/clerk=worker")
	address := scrape(t, o)
	answers(t, address, "up == 1")
	o.Expect("call port/echo customs/echo", 0, "executed")
	for range 10 {
		o.Expect("call port/echo customs/clerk --timeout 6s --detach", 0)
	}
	answers(t, address, `ALERTS{alertname="FerryCallsLate", alertstate="firing", ledger="port", peer="customs"}`)
	answers(t, address, `ALERTS{alertname="FerryCallsRolledBack", alertstate="firing", ledger="port", direction="out"}`)
	answers(t, address, `ferry_peer_calls_total{ledger="customs", peer="port", direction="in", reason="expired"} == 10`)
	answers(t, address, `ferry_service_calls_total{ledger="port", service="echo", verdict="executed"} == 1`)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("grafana/ferry.json")
	o.Must(err)
	o.Must(json.Unmarshal(text, &dashboard))
	variables := strings.NewReplacer("$ledger", ".*", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		answers(t, address, variables.Replace(panel.Targets[0].Expr))
	}
}
