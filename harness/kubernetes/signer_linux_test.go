package kubernetes_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/ferry/internal/testkit/hsmtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// signers returns a file of values for a signer beside each node, and a function that moves the validators' keys there.
// A volume with SoftHSM's files, which every pod has, stands in for an HSM on the network.
func (k *kubelet) signers(deploy string, port *testnet.Operator, applySecrets func()) (values string, rotate func()) {
	hsm := hsmtest.New(port, "validators")
	k.run(fmt.Sprintf("%s/signer-image %s test signer.tar %s %s/conf", deploy, hsm.Binary, hsmtest.Module, hsm.Dir))
	k.signerImage = k.unpack("signer")
	k.run("kubectl create secret generic hsm --from-file " + hsm.Dir + "/pin")
	k.run("chown -R 65532 " + hsm.Dir + "/tokens")
	k.Must(os.Symlink(hsm.Dir+"/tokens", filepath.Join(k.dir, "claims", "hsm")))
	k.write("signer.yaml", fmt.Appendf(nil, `signer:
  image: ferry-signer:1
  module: %s
  token: validators
  pinSecret: hsm
  env: [{ name: SOFTHSM2_CONF, value: %s/conf }]
  volumeMounts: [{ name: hsm, mountPath: %[2]s/tokens }]
ledger:
  volumes: [{ name: hsm, persistentVolumeClaim: { claimName: hsm } }]
`, hsmtest.Module, hsm.Dir))
	return "signer.yaml", func() {
		own := hsm.Signer("admin", "validators").Start()
		port.Env = func(string) []string { return []string{"FERRY_VALIDATOR_SIGNER=" + own.Socket} }
		var keys []string
		for _, node := range port.Network().Ledger("port").Nodes {
			keys = append(keys, strings.TrimSpace(port.OK("member", "key", node.Name)))
		}
		k.run("chown -R 65532 " + hsm.Dir + "/tokens")
		applySecrets()
		k.projectAll()
		port.OK("admin", "rotate", "port", "--validators", strings.Join(keys, ","))
		if held := own.Run("keys"); strings.Count(held, "held by") != len(keys) {
			k.Errorf("the token has %s", held)
		}
	}
}
