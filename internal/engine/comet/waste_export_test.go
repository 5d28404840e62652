package comet

import "crypto/sha256"

// Stuff is Smuggle for many transactions.
func (f Forger) Stuff(p *Packet, txs [][]byte) bool {
	return f.forge(p, func(m *manifest) bool {
		for _, tx := range txs {
			m.txs = append(m.txs, sha256.Sum256(tx))
		}
		return true
	})
}

// BodyOf is the message that answers a fetch with a transaction.
func BodyOf(tx []byte) []byte { return append([]byte{bodyMessage}, tx...) }
