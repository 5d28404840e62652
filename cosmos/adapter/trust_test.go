package adapter_test

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/stake"
	"tidewater.example/ferry/internal/network/identity"
)

// R22. A rehearsal has the ledger's names, and may have its chain ID or its validators' keys.
func TestAnAdapterBelievesNoChainThatItsRootDoesNotAttest(t *testing.T) {
	t.Parallel()
	config := quickChain(t, 1)[0]
	run(t, config)
	config = patient(config)
	// This leaves a root on disk, which must not serve beside another network file's.
	config.Genesis.Root = local.Root("test", []ed25519.PublicKey{config.Nodes[0].Key}, time.Hour)
	reach(t, open(t, config), 1)

	own, other := config.Nodes[0].Key, identity.NewKey().Public().(ed25519.PublicKey)
	for _, c := range []struct {
		chainID   string
		validator ed25519.PublicKey
		unbonding time.Duration
		reason    string
	}{
		{"real", own, time.Hour, `its ID is "test" and not "real"`},
		{"test", other, time.Hour, "does not follow from the trust root"},
		{"test", own, -time.Second, "the trust root expired"},
	} {
		config.Genesis.Root = local.Root(c.chainID, []ed25519.PublicKey{c.validator}, c.unbonding)
		awaitRefusal(t, open(t, config), c.reason)
	}
}

// R14, R22.
func TestAnAdapterFollowsRotationsAndKeepsTheLastRoot(t *testing.T) {
	t.Parallel()
	configs := quickChain(t, 2)
	stopFirst := run(t, configs[0])
	run(t, configs[1])
	config, node := patient(configs[1]), linkTo(t, configs[1])
	reach(t, open(t, config), 1)
	must(t, stake.Stand(t.Context(), node, config.Key))
	account, err := local.Account(t.Context(), node, config.Key)
	must(t, err)
	must(t, stake.Back(t.Context(), account, 1000*local.Power, config.Nodes[0].Key))
	for ticks := time.Tick(20 * time.Millisecond); ; <-ticks {
		status, err := node.Module.Status(t.Context(), &modulev1.StatusRequest{})
		must(t, err)
		if root, _ := attestation.DecodeRoot(status.Root); root.After > 0 && status.Height > root.After+2 {
			break
		}
	}
	// No later header has a signature that the network file's root knows.
	stopFirst()
	status, err := node.Module.Status(t.Context(), &modulev1.StatusRequest{})
	must(t, err)
	reach(t, open(t, config), status.Height+2)

	config, _ = behindLiar(t, config)
	reach(t, open(t, config), 1)
	config.StateDir = t.TempDir()
	awaitRefusal(t, open(t, config), "no rotation leads on from it")
}

// rewritingRPC changes an adapter's config, so that its node's RPC answers pass through a function.
func rewritingRPC(t *testing.T, config chain.Config, rewrite func(string) string) {
	settings := config.Nodes[0].Settings
	behind := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: settings[adapter.SettingRPC]})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sound := httptest.NewRecorder()
		behind.ServeHTTP(sound, r)
		_, _ = w.Write([]byte(rewrite(sound.Body.String())))
	}))
	t.Cleanup(server.Close)
	settings[adapter.SettingRPC] = server.Listener.Addr().String()
}

// The node goes on saying that its last block is of the present time.
func TestAnAdapterStopsAnsweringOnceItsHeaderIsOld(t *testing.T) {
	t.Parallel()
	config := quickChain(t, 1)[0]
	run(t, config)
	config = local.ForAdapter(config)
	var withholds atomic.Bool
	var last atomic.Pointer[string]
	height := regexp.MustCompile(`"latest_block_height":\s*"\d+"`)
	rewritingRPC(t, config, func(sound string) string {
		return height.ReplaceAllStringFunc(sound, func(present string) string {
			if !withholds.Load() {
				last.Store(&present)
			}
			return *last.Load()
		})
	})
	opened := open(t, config)
	final := reach(t, opened, 1)
	state, err := opened.State(t.Context(), final)
	must(t, err)
	withholds.Store(true)

	for ticks := time.Tick(50 * time.Millisecond); err == nil; <-ticks {
		_, err = state.Get(t.Context(), []byte("R"))
	}
	_, errAwait := opened.Await(t.Context(), chain.Progress{})
	for _, err := range []error{err, errAwait} {
		if err == nil || !strings.HasSuffix(err.Error(), " old") {
			t.Errorf("beside a node that withholds blocks, the adapter gives %v", err)
		}
	}
}

func TestAFullNodeCannotMakeUpAHeaderOrItsValidators(t *testing.T) {
	t.Parallel()
	node := quickChain(t, 1)[0]
	run(t, node)
	lying := func(tells *atomic.Bool, field, value string) *adapter.Chain {
		config, pattern := patient(node), regexp.MustCompile(`("`+field+`":\s*")[^"]*`)
		rewritingRPC(t, config, func(sound string) string {
			if !tells.Load() {
				return sound
			}
			return pattern.ReplaceAllString(sound, "${1}"+value)
		})
		return open(t, config)
	}
	var tells atomic.Bool
	falseHash := strings.Repeat("AB", 32)
	opened := lying(&tells, "app_hash", falseHash)
	final := reach(t, opened, 5)
	tells.Store(true)
	if _, err := opened.State(t.Context(), final-2); err == nil || !strings.Contains(err.Error(), "the next names") {
		t.Errorf("a false earlier header gives %v", err)
	}
	awaitRefusal(t, lying(&tells, "app_hash", falseHash), "does not follow from the trust root")
	awaitRefusal(t, lying(&tells, "voting_power", "7"), "other validators")
	awaitRefusal(t, lying(&tells, "voting_power", "-1"), "not a set")
}
