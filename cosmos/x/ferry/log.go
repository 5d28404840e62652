package ferry

import (
	"fmt"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// ReadHashes implements tlog.HashReader.
func (s state) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		value := s.Get(numbered(hashPrefix, uint64(index)))
		if len(value) != tlog.HashSize {
			return nil, fmt.Errorf("the log lacks hash %d", index)
		}
		hashes[i] = tlog.Hash(value)
	}
	return hashes, nil
}

// Attested is what a block's attestation proves.
func Attested(record *ledgerv1.Block) chain.Attested {
	commitment := chain.Commitment(record.GetStatements())
	return chain.Attested{Height: record.GetHeight(), TimeMs: record.GetTimeUnixMs(), Commitment: commitment}
}

// A record is kept in pieces, since the SDK's state sync refuses a leaf of over 64 MB.
const pieceBytes = 16 << 20

func pieceKey(height uint64, offset int) []byte {
	return numbered(string(numbered(piecePrefix, height)), uint64(offset))
}

// block returns nil if the log has none of that height.
func (s state) block(height uint64) *modulev1.Block {
	block := new(modulev1.Block)
	if !s.load(numbered(blockPrefix, height), block) {
		return nil
	}
	// A proof that a piece is absent would carry its neighbour, which is another record.
	for len(block.Record)%pieceBytes == 0 {
		piece := s.Get(pieceKey(height, len(block.Record)))
		if piece == nil {
			break
		}
		block.Record = append(block.Record, piece...)
	}
	return block
}

func (s state) saveBlock(height uint64, block *modulev1.Block) {
	record := block.Record
	for offset := pieceBytes; offset < len(record); offset += pieceBytes {
		s.Set(pieceKey(height, offset), record[offset:min(offset+pieceBytes, len(record))])
	}
	s.save(numbered(blockPrefix, height),
		&modulev1.Block{ChainHeight: block.ChainHeight, Record: record[:min(len(record), pieceBytes)]})
}

// splitOldRecords cuts up those that rules 3 or older kept whole. It reads every record.
func (s state) splitOldRecords() {
	for height := range s.head().Blocks {
		if len(s.Get(numbered(blockPrefix, height))) > 2*pieceBytes {
			s.saveBlock(height, s.block(height))
		}
	}
}

// appendBlock keeps the next block's record, and moves the head of the log.
func (s state) appendBlock(ctx sdk.Context, record *ledgerv1.Block) error {
	// The record has only numbers and bytes, which every version of the library writes alike.
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	if err != nil {
		return err
	}
	height := record.GetHeight()
	s.saveBlock(height, &modulev1.Block{ChainHeight: ctx.BlockHeight(), Record: encoded})

	hashes, err := tlog.StoredHashes(int64(height), attestation.Entry(Attested(record)), s)
	if err != nil {
		return err
	}
	first := uint64(tlog.StoredHashIndex(0, int64(height)))
	for i := range hashes {
		s.Set(numbered(hashPrefix, first+uint64(i)), hashes[i][:])
	}
	tree, err := tlog.TreeHash(int64(height+1), s)
	s.Set([]byte(attestation.HeadKey), attestation.Head{Blocks: height + 1, Tree: tree}.Encode())
	return err
}
