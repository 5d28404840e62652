package adapter

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/chain"
)

// R22. A chain's first header names no parent, also after an export, and a header with no validators has no hash.
func TestAFullNodeCannotGiveTheFirstHeaderAParent(t *testing.T) {
	forged := coretypes.NewResultCommit(&types.Header{Height: 99, AppHash: []byte("any")}, new(types.Commit), true)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked rpctypes.RPCRequest
		_ = json.NewDecoder(r.Body).Decode(&asked)
		_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(asked.ID, forged))
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	full, err := dial(chain.Spec{}, map[string]string{SettingRPC: address, SettingGRPC: address})
	if err != nil {
		t.Fatal(err)
	}
	defer full.node.Close()
	if parent, err := full.ancestor(t.Context(), &types.Header{Height: 100}, 99); err == nil {
		t.Errorf("the app hash %q is believed", parent.AppHash)
	}
}
