package front

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func writeCertificateAndKey(t *testing.T, template *x509.Certificate) (file string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		t.Fatal(err)
	}
	file = filepath.Join(t.TempDir(), "both.pem")
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})...)
	if err := os.WriteFile(file, both, 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestEachNameOfAnOrdinaryCertificateIsServedOrLogged(t *testing.T) {
	file := writeCertificateAndKey(t, &x509.Certificate{
		DNSNames: []string{"*.example.com"}, IPAddresses: []net.IP{net.IPv4(192, 0, 2, 1)},
	})
	for _, preferred := range []bool{false, true} {
		var log strings.Builder
		c := &ordinaryCertificate{
			certificateFile: file, keyFile: file, host: "host.example.com", preferred: preferred,
			log: slog.New(slog.NewTextHandler(&log, nil)),
		}
		for range 2 {
			if err := c.load(); err != nil {
				t.Fatal(err)
			}
		}
		for name, want := range map[string]bool{
			"api.example.com": true, "HOST.example.com": preferred, "": preferred, "localhost": false,
		} {
			hello := &tls.ClientHelloInfo{ServerName: name, SignatureSchemes: []tls.SignatureScheme{tls.Ed25519}}
			if served := c.choose(hello) != nil; served != want {
				t.Errorf("preferred: %v; served at %q: %v", preferred, name, served)
			}
		}
		if once := strings.Count(log.String(), "names=192.0.2.1,host.example.com ") == 1; once == preferred {
			t.Errorf("preferred: %v; the log has %q", preferred, log.String())
		}
	}
}

func TestACertificateWhoseDiskHangsHoldsUpNoOtherHandshake(t *testing.T) {
	file := writeCertificateAndKey(t, &x509.Certificate{})
	c := &ordinaryCertificate{certificateFile: file, keyFile: file, log: slog.New(slog.DiscardHandler)}
	if err := c.load(); err != nil {
		t.Fatal(err)
	}
	c.certificateFile, c.read = file+".pipe", time.Time{}
	if err := syscall.Mkfifo(c.certificateFile, 0o600); err != nil {
		t.Fatal(err)
	}
	go c.choose(&tls.ClientHelloInfo{})
	writer, err := os.OpenFile(c.certificateFile, os.O_WRONLY, 0) // It waits for the reader.
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	_ = os.Remove(c.certificateFile) // No later read waits.
	heal := time.AfterFunc(30*time.Second, func() { _ = writer.Close() })
	if c.choose(&tls.ClientHelloInfo{}) == nil || !heal.Stop() {
		t.Error("no certificate was served while the disk hung")
	}
}
