package catchup

import (
	"context"
	"crypto/ed25519"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	"tidewater.example/ferry/internal/transport/rpc"
)

// Attestations asks a node, under the key of another, for those of one block and of its last. The first may have
// gone to the archive, and the second may be by later validators. claimed is the last block that the node says it has.
func Attestations(
	ctx context.Context, peer Peer, key ed25519.PrivateKey, height uint64,
) (untrusted [][]byte, claimed uint64, _ error) {
	link, err := rpc.NewMuxClient(rpc.ClientConfig{
		Address: peer.Address, Server: peer.Key, Key: key, MaxMessageBytes: maxMessageBytes,
	})
	if err != nil {
		return nil, 0, err
	}
	defer link.Close()
	client := catchupv1connect.NewCatchUpServiceClient(link.Client)
	tip, err := client.Tip(ctx, &catchupv1.TipRequest{})
	if err != nil || tip.GetAttested() < height {
		return nil, tip.GetCommitted(), err
	}
	for _, wanted := range []uint64{height, tip.GetAttested()} {
		var response *catchupv1.ReadHistoryResponse
		response, err = client.ReadHistory(ctx, &catchupv1.ReadHistoryRequest{First: wanted, Last: wanted})
		if records := response.GetRecords(); len(records) > 0 {
			untrusted = append(untrusted, records[0].GetAttestation())
		}
	}
	return untrusted, tip.GetCommitted(), err
}
