package cli_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/wake"
)

func TestDoctorFindsAPairStalledAtAPeerWhileOtherCallsSucceed(t *testing.T) {
	o := testnet.Running(t)
	o.Stall("first")
	ctx, stop := context.WithCancel(t.Context())
	var calling sync.WaitGroup
	defer calling.Wait()
	defer stop()
	calling.Go(func() {
		for wake.Sleep(ctx, 200*time.Millisecond) {
			_ = o.Command(ctx, "call", "port/echo", "customs/echo").Run() // Without these, the finding is the route's.
		}
	})
	o.Eventually("doctor --keys "+keysOf(o, "port"), "unanswered pair: port/echo -> customs/desk lane 7",
		"index 1 has had no receipt")
}

func TestDoctorFindsAServiceThatRollsBackEveryCallUntilOneExecutes(t *testing.T) {
	o := testnet.Running(t)
	o.OK("admin", "service", "add", "customs/vault", "echo")
	for range 10 {
		o.Expect("call port/echo customs/vault --detach", 0)
	}
	for _, ledger := range []string{"port", "customs"} {
		o.Eventually("doctor --keys "+keysOf(o, ledger), "rolled-back calls: port -> customs/vault", "not allowed")
	}
	o.OK("admin", "caller", "add", "customs/vault", "port/echo")
	o.Expect("call port/echo customs/vault --key fine", 0, "executed")
	o.Eventually("doctor", "Found 0 problems")
}

func TestDoctorBlamesAWrongTrustRootAndNoRelay(t *testing.T) {
	for _, holder := range [][2]string{{"customs", "port"}, {"port", "customs"}} {
		t.Run(holder[0], func(t *testing.T) {
			o := testnet.Running(t)
			o.Expect("call port/echo customs/echo", 0, "executed")
			wrong := identity.Public(identity.NewKey())
			o.OK("admin", "peer", "trust", holder[0], holder[1], "--validators", hex.EncodeToString(wrong[:]))
			o.Expect("call port/echo customs/echo --key k --detach", 0)
			want := fmt.Sprintf("wrong trust root: %s -> %s", holder[1], holder[0])
			o.Eventually("doctor", want, "Found 1 problem")
			o.Eventually("doctor --keys "+keysOf(o, "port"), want, "Found 1 problem")
			o.Eventually("trace k", "wrong trust root")
		})
	}
}

func TestDoctorNamesABucketThatDemandsEncryptionUntilThatIsSet(t *testing.T) {
	stored := make(chan bool, 1)
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("prefix"):
			fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
		case r.Method != http.MethodPut:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id") != "alias/ferry":
			http.Error(w, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>",
				http.StatusForbidden)
		default:
			w.Header().Set("ETag", "stored")
			select {
			case stored <- true:
			default:
			}
		}
	}))
	defer bucket.Close()
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		t.Setenv(name, "test")
	}
	o := testnet.New(t)
	o.OK("init", "--relays", "1", "--block-ms", "20", "--finality-ms", "10")
	text, err := os.ReadFile(o.Layout.File)
	o.Must(err)
	edited := strings.Replace(string(text), "name = 'port'\n", "name = 'port'\narchive = '"+bucket.URL+"/ferry'\n", 1)
	o.Must(os.WriteFile(o.Layout.File, []byte(edited), 0o600))
	o.Start()
	o.Eventually("doctor", "port.node0", "Access Denied", "FERRY_ARCHIVE_SSE")

	t.Setenv("FERRY_ARCHIVE_SSE", "aws:kms:alias/ferry")
	o.Stop("port.node0")
	o.Start()
	select {
	case <-stored:
	case <-time.After(time.Minute):
		t.Error("no upload names the key")
	}
}

func TestANodeRefusesFIPSOnlyModeWithAReason(t *testing.T) {
	o := testnet.New(t)
	o.OK("init")
	t.Setenv("GODEBUG", "fips140=only")
	o.Expect("ledger port.node0", 1, "FIPS 140-only mode forbids")
}

func TestKeysAsKubernetesPresentsThemAreAccepted(t *testing.T) {
	o := testnet.Running(t)
	o.Stop("relay-0")
	o.Must(os.Chmod(o.Layout.ProcessKey("relay-0"), 0o440))
	o.Start()
	o.Must(os.Chmod(o.Layout.Token("port", "app"), 0o440))
	o.Expect("call port/echo customs/echo", 0, "executed")
	o.Must(os.Chmod(o.Layout.Token("port", "app"), 0o444))
	o.Expect("call port/echo customs/echo", 1, "open to other users")
}
