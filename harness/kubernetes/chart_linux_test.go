package kubernetes_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, nil) }

// unpackImage builds the image as `make dist` does.
func (c *cluster) unpackImage(deploy string) image {
	build := exec.CommandContext(c.Context(), "go", "build", "-o", filepath.Join(c.dir, "ferry"), "../../cmd/ferry")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if said, err := build.CombinedOutput(); err != nil {
		c.Fatalf("%v\n%s", err, said)
	}
	c.run(deploy + "/image ferry test image.tar")
	return c.unpack("image")
}

func (c *cluster) unpack(name string) image {
	bundle := filepath.Join(c.dir, name+".bundle")
	c.run(fmt.Sprintf("tar -xf %s.tar --one-top-level=%[1]s", name))
	c.run(fmt.Sprintf("umoci unpack --image %s:test %s", name, bundle))
	var config struct{ Process struct{ Args, Env []string } }
	text, err := os.ReadFile(filepath.Join(bundle, "config.json"))
	c.Must(err)
	c.Must(json.Unmarshal(text, &config))
	return image{filepath.Join(bundle, "rootfs"), append(config.Process.Env, config.Process.Args...)}
}

// found makes the member port for the cluster, and the members bank and mint, which it starts on this machine.
func found(o *testnet.Operator) (port *testnet.Operator) {
	bucket, err := buckettest.Start(o.TempDir(), "127.0.0.1:0")
	o.Must(err)
	o.Cleanup(bucket.Close)
	buckettest.UseCredentials()
	var hosts []string
	for subnet, i := fmt.Sprintf("127.%d.%d.", 10+rand.IntN(200), rand.IntN(256)), 1; i <= 4; i++ {
		hosts = append(hosts, fmt.Sprint(subnet, i))
	}
	port = &testnet.Operator{TB: o.TB, Layout: netfile.In(o.TempDir())}
	port.OK("member", "init", "port", "--engine", "comet", "--gateways", "2", "--relays", "1", "--base-port", "7000",
		"--hosts", strings.Join(hosts, ","), "--archive", bucket.URL)
	for _, name := range []string{"bank", "mint"} {
		o.OK(append([]string{"member", "init", name, "--relays", "0"}, testnet.Quick...)...)
	}
	for _, member := range []*testnet.Operator{port, o} {
		member.OK("member", "assemble", filepath.Join(port.Layout.Dir, "port.member.toml"),
			filepath.Join(o.Layout.Dir, "bank.member.toml"), filepath.Join(o.Layout.Dir, "mint.member.toml"))
	}
	o.Start("bank.node0", "bank.gateway0", "mint.node0", "mint.gateway0")
	return port
}

func (k *kubelet) awaitAllReady() {
	k.Helper()
	k.until("every pod is ready", func() bool {
		ready := k.run(`kubectl get pods -o jsonpath={.items[*].status.conditions[?(@.type=="Ready")].status}`)
		return strings.Count(ready, "True") == len(k.addressOf) || k.Failed()
	})
	if k.Failed() {
		k.FailNow()
	}
}

func TestTheChartRunsAMemberThroughAnUpgradeARotationAndTheLossOfEveryPod(t *testing.T) {
	need.Tool(t, os.Geteuid() == 0, "run as root, which may mount")
	bank := testnet.New(t)
	deploy, err := filepath.Abs("../../deploy")
	bank.Must(err)
	k := &kubelet{
		cluster: startCluster(bank), addressOf: map[string]string{}, metricsOf: map[string]string{},
		running: map[string]*started{},
	}
	k.image = k.unpackImage(deploy)
	port := found(bank)
	for _, p := range port.Network().Processes() {
		if strings.HasPrefix(p.Name, "port.") {
			k.addressOf[p.Name], k.metricsOf[p.Name] = p.Host, ports.Reserve(t)
		}
	}
	applySecrets := func() {
		_, err := k.try(port.OK("kubernetes", "secrets"), "kubectl apply -f -")
		k.Must(err)
	}
	applySecrets()
	k.write("values.json", []byte(port.OK("kubernetes", "values")))
	helm := "helm upgrade --install port " + deploy + "/helm/ferry -f values.json"
	for i, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		helm += fmt.Sprintf(" --set ledger.env[%d].name=%s,ledger.env[%[1]d].value=%[3]s", i, name, os.Getenv(name))
	}
	logins, logIn := k.logins(port)
	helm += " -f " + logins + " --set image=ferry:"
	_, err = k.try("", helm+"1 --set ledger.resorces.cpu=1")
	if err == nil || !strings.Contains(err.Error(), "resorces") {
		t.Errorf("a misspelt value gave %v", err)
	}
	k.run(helm + "1")
	k.start()
	k.awaitAllReady()
	k.checkKeysAndBudget()
	k.checkServices()
	port.Eventually("call port/echo bank/echo --key first", "executed")

	logIn()

	t.Log("an upgrade")
	const pods = "kubectl get pods -o jsonpath={.items[*].spec.containers[0].image}"
	k.mu.Lock()
	k.fewestNodes = 4
	k.mu.Unlock()
	signers, rotateIntoSigners := k.signers(deploy, port, applySecrets)
	k.run(helm + "2 -f " + signers)
	k.run(deploy + "/helm/roll port")
	k.mu.Lock()
	if images := k.run(pods); strings.Count(images, "ferry:2") != len(k.addressOf) || k.fewestNodes != 3 {
		t.Errorf("the pods have %s, and at worst %d nodes were ready", images, k.fewestNodes)
	}
	k.mu.Unlock()

	t.Log("a rotation")
	validators := port.Network().Ledger("port").Validators
	keys := []string{strings.TrimSpace(port.OK("member", "key", "port.node0"))}
	for _, key := range validators[1:] {
		keys = append(keys, key.String())
	}
	applySecrets()
	k.projectAll()
	port.OK("admin", "rotate", "port", "--validators", strings.Join(keys, ","))
	port.Eventually("call port/echo bank/echo --key second", "executed")
	rotateIntoSigners()

	t.Log("every pod is lost while another member is down")
	bank.Stop("bank.node0")
	k.run("kubectl delete pods --all")
	k.awaitAllReady()
	port.Eventually("call port/echo mint/echo --key meanwhile", "executed")
	bank.Start("bank.node0")
	port.Eventually("call port/echo bank/echo --key third", "executed")
	port.Expect("calls port/echo", 0, "first", "second", "third")
}

// checkKeysAndBudget requires that no two pods share a Secret, and that the budget of disruptions covers the nodes.
func (k *kubelet) checkKeysAndBudget() {
	secrets := strings.Fields(k.run("kubectl get pods -o jsonpath={.items[*].spec.volumes[*].secret.secretName}"))
	if slices.Sort(secrets); len(secrets) != len(k.addressOf)+4 || len(slices.Compact(secrets)) != len(secrets) {
		k.Errorf("the pods have the Secrets %v", secrets)
	}
	covered := k.run("kubectl get pdb port-ledger -o jsonpath={.status.expectedPods}")
	if covered != "4" {
		k.Errorf("the nodes' budget of disruptions covers %s pods", covered)
	}
}

// checkServices requires that each of the ten published ports leads to one pod.
func (k *kubelet) checkServices() {
	var services struct {
		Items []struct {
			Spec struct {
				Selector map[string]string
				Ports    []struct{ TargetPort string }
			}
		}
	}
	k.Must(k.get("services", &services))
	published := 0
	for _, service := range services.Items {
		var selector []string
		for label, value := range service.Spec.Selector {
			selector = append(selector, label+"="+value)
		}
		named := k.run("kubectl get pods -o jsonpath={.items[*].spec.containers[0].ports[*].name} -l " +
			strings.Join(selector, ","))
		for _, port := range service.Spec.Ports {
			if published++; strings.Count(named, port.TargetPort) != 1 {
				k.Errorf("%s is among the pods' ports %s", port.TargetPort, named)
			}
		}
	}
	if published != 10 {
		k.Errorf("%d ports are published", published)
	}
}
