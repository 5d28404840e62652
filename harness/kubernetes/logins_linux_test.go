package kubernetes_test

import (
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"os"

	"tidewater.example/ferry/internal/testkit/logintest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// logins returns a file of values as the manual has them, and a function that calls with each kind of login.
func (c *cluster) logins(port *testnet.Operator) (values string, logIn func()) {
	issuer := logintest.NewIssuer(port)
	authority, err := os.ReadFile(issuer.Authority.File)
	c.Must(err)
	_, err = c.try(fmt.Sprintf(`{"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "company"},
		"binaryData": {"ca.pem": %q}}`, base64.StdEncoding.EncodeToString(authority)), "kubectl apply -f -")
	c.Must(err)
	c.write("logins.yaml", fmt.Appendf(nil, `gateway:
  args: [--oidc-issuer=%s, --oidc-audience=ferry, --client-authority=/etc/company/ca.pem]
  env: [{ name: SSL_CERT_FILE, value: /etc/company/ca.pem }]
  volumes: [{ name: company, configMap: { name: company } }]
  volumeMounts: [{ name: company, mountPath: /etc/company, readOnly: true }]
`, issuer.URL))
	return "logins.yaml", func() {
		const create, call = "admin token create port %s --services echo ", "call port/echo bank/echo "
		port.Expect(fmt.Sprintf(create, "a")+"--oidc-subject a --oidc-issuer "+issuer.URL, 0)
		token := port.TempDir() + "/token"
		c.Must(os.WriteFile(token, []byte(issuer.Token("a")), 0o600))
		port.Expect(call+"--token-file "+token, 0, "executed")
		port.Expect(fmt.Sprintf(create, "b")+"--certificate-name DNS:b.example.com", 0)
		b := issuer.Authority.Issue(x509.Certificate{DNSNames: []string{"b.example.com"}})
		port.Expect(call+"--client-certificate "+b.File+" --client-key "+b.KeyFile, 0, "executed")
	}
}
