package kubernetes_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestTheChartSetsAProxyAndKeepsInnerAddressesInside(t *testing.T) {
	c := startCluster(testnet.New(t))
	chart, err := filepath.Abs("../../deploy/helm/ferry")
	c.Must(err)
	c.OK("member", "init", "port", "--validators", "2", "--relays", "1", "--base-port", "7000",
		"--archive", "https://s3.example/ferry/port",
		"--hosts", "a.port.svc,b.port.svc", "--outer", "port.example:443,port.example:444")
	c.OK("member", "assemble", filepath.Join(c.Layout.Dir, "port.member.toml"))
	c.write("values.json", []byte(c.OK("kubernetes", "values")))
	helm := "helm upgrade --install port " + chart + " -f values.json --set image=ferry:1,proxy.except={minio} --set "
	for _, wrong := range []string{"proxy.url=proxy:3128", "proxy.url=http://proxy:3128,proxy.secretName=proxy"} {
		if _, err := c.try("", helm+wrong); err == nil || !strings.Contains(err.Error(), "url") {
			t.Errorf("%s gave %v", wrong, err)
		}
	}
	expect := func(objects, fields, want string) {
		t.Helper()
		if got := strings.TrimSpace(c.run("kubectl get " + objects + " -o jsonpath=" + fields)); got != want {
			t.Errorf("%s has %s = %q, want %q", objects, fields, got, want)
		}
	}
	const container = "{.spec.template.spec.containers[0]."
	c.run(helm + "proxy.url=http://proxy:3128")
	for _, process := range []string{"node1", "gateway0", "relay-0"} {
		expect("statefulset port-"+process, container+"env[*].value}", "minio,a.port.svc,b.port.svc http://proxy:3128")
	}
	const memory = container + `env[?(@.name=="GOMEMLIMIT")].valueFrom.resourceFieldRef.resource}`
	expect("statefulset port-gateway0", memory, "requests.memory")
	expect("statefulset port-relay-0", memory, "requests.memory")
	c.run(helm + "proxy.secretName=proxy,gateway.resources.limits.memory=2Gi")
	expect("statefulset port-gateway0", memory, "limits.memory")
	expect("statefulset port-node1", container+"env[1].valueFrom.secretKeyRef.name}", "proxy")

	expect("services", "{.items[*].metadata.name}/{.items[*].spec.type}",
		"a at-port-example b/ClusterIP LoadBalancer ClusterIP")
	name := c.run("kubectl get statefulset port-node1 -o jsonpath=" + container +
		"ports[?(@.containerPort==7000)].name}")
	expect("service at-port-example", "{.spec.ports[?(@.port==444)].targetPort}", name)
	expect("service b", "{.spec.ports[?(@.port==7000)].targetPort}", name)
}
