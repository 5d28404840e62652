package txn

import "tidewater.example/ferry/internal/wire/codec"

// TokenRunBytes bounds what a batch takes to name the token of consecutive operations.
const TokenRunBytes = 2 + len(TokenID{})

// TokenID is the start of a token's hash. Only the admin registers hashes, so nobody gains by a collision.
type TokenID [8]byte

// TokenIDOf takes a token's hash.
func TokenIDOf(hash [32]byte) TokenID { return TokenID(hash[:]) }

// appendTokens writes each run of one token as its length and the token.
func appendTokens(out []byte, tokens []TokenID) []byte {
	for len(tokens) > 0 {
		run := 1
		for run < len(tokens) && tokens[run] == tokens[0] {
			run++
		}
		out, tokens = append(codec.AppendUints(out, uint64(run)), tokens[0][:]...), tokens[run:]
	}
	return out
}

// readTokens decodes the tokens of so many operations.
func readTokens(r *codec.Reader, ops int) []TokenID {
	tokens := make([]TokenID, 0, ops)
	for len(tokens) < ops {
		run := r.UpTo(uint64(ops - len(tokens)))
		if run == 0 {
			r.Fail()
			return nil
		}
		var token TokenID
		copy(token[:], r.Take(uint64(len(token))))
		for range run {
			tokens = append(tokens, token)
		}
	}
	return tokens
}
