package kubernetes_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// cluster is a control plane with one namespace, which admits only pods of the level restricted.
type cluster struct {
	*testnet.Operator
	dir string
}

const kubeconfig = `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
	"clusters": [{"name": "test", "cluster": {"server": "https://%s", "insecure-skip-tls-verify": true}}],
	"users": [{"name": "test", "user": {"token": "secret"}}],
	"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "port"}}]}`

func startCluster(o *testnet.Operator) *cluster {
	for _, name := range []string{"etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "helm", "umoci"} {
		need.Program(o, name)
	}
	c := &cluster{o, o.TempDir()}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c.Must(err)
	encoded, err := x509.MarshalECPrivateKey(key)
	c.Must(err)
	store, peers, api := "http://"+ports.Reserve(o), "http://"+ports.Reserve(o), ports.Reserve(o)
	_, port, _ := net.SplitHostPort(api)
	c.write("accounts.key", pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encoded}))
	c.write("tokens", []byte("secret,admin,1,system:masters\n"))
	c.write("config", fmt.Appendf(nil, kubeconfig, api))
	c.serve("etcd --listen-client-urls " + store + " --advertise-client-urls " + store +
		" --listen-peer-urls " + peers + " --unsafe-no-fsync")
	c.serve("kube-apiserver --etcd-servers " + store + " --bind-address 127.0.0.1 --secure-port " + port +
		" --cert-dir certificates --advertise-address 192.0.2.1 --endpoint-reconciler-type none" +
		" --token-auth-file tokens --service-account-issuer https://test --service-account-key-file accounts.key" +
		" --service-account-signing-key-file accounts.key --service-cluster-ip-range 198.51.100.0/24")
	c.until("the API server is ready", func() bool {
		_, err := c.try("", "kubectl create namespace port")
		return err == nil
	})
	c.serve("kube-controller-manager --kubeconfig config --leader-elect=false --secure-port 0" +
		" --controllers statefulset,serviceaccount,disruption")
	c.run("kubectl label namespace port pod-security.kubernetes.io/enforce=restricted")
	return c
}

func (c *cluster) write(name string, content []byte) {
	c.Must(os.WriteFile(filepath.Join(c.dir, name), content, 0o600))
}

func (c *cluster) command(line string) *exec.Cmd {
	words := strings.Fields(line)
	cmd := exec.CommandContext(c.Context(), words[0], words[1:]...)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "HOME="+c.dir, "KUBECONFIG="+filepath.Join(c.dir, "config"))
	return cmd
}

func (c *cluster) serve(line string) {
	var log bytes.Buffer
	cmd := c.command(line)
	cmd.Stderr = &log
	c.Must(cmd.Start())
	c.Cleanup(func() {
		if _ = cmd.Wait(); c.Failed() { // The test's end has killed it.
			c.Logf("%s:\n%s", cmd.Args[0], log.Bytes()[max(0, log.Len()-1500):])
		}
	})
}

func (c *cluster) try(input, line string) (string, error) {
	var said strings.Builder
	cmd := c.command(line)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &said
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", line, err, &said)
	}
	return string(out), nil
}

func (c *cluster) run(line string) string {
	c.Helper()
	out, err := c.try("", line)
	c.Must(err)
	return out
}

// get decodes what `kubectl get` gives.
func (c *cluster) get(what string, into any) error {
	out, err := c.try("", "kubectl get -o json "+what)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(out), into)
}

func (c *cluster) until(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("waited in vain until", what)
		}
	}
}
