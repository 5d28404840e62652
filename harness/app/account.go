package app

import (
	"encoding/binary"
	"errors"
)

// Account is the app's state at one end of a pair.
type Account struct {
	// Digest folds the outcomes on the source, and the executions on the destination, in their order.
	Digest uint64 `json:"digest"`
	// Locked is all that the source ever put in escrow. Less Paid and Refunded, it is what is held now.
	Locked uint64 `json:"locked"`
	// Paid is what left escrow on the source, and what was credited on the destination.
	Paid     uint64 `json:"paid"`
	Refunded uint64 `json:"refunded"`
}

// Fold adds a call to a digest. Any other order of the same calls gives another digest.
func Fold(digest, index uint64, id ID) uint64 { return mix(digest+index, uint64(id)) }

func (a *Account) book(entry Entry) {
	switch entry.Kind {
	case Sent:
		a.Locked += entry.ID.Amount()
		return
	case RolledBack:
		a.Refunded += entry.ID.Amount()
	default:
		a.Paid += entry.ID.Amount()
	}
	a.Digest = Fold(a.Digest, entry.Index, entry.ID)
}

func (a Account) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, a.Digest)
	dst = binary.AppendUvarint(dst, a.Locked)
	dst = binary.AppendUvarint(dst, a.Paid)
	return binary.AppendUvarint(dst, a.Refunded)
}

const queryBytes = 9

// AppendQuery appends the query, which is also the state key, for the account at one end of a pair.
func AppendQuery(dst []byte, tag Tag, source bool) []byte {
	end := byte('d')
	if source {
		end = 's'
	}
	return binary.LittleEndian.AppendUint64(append(dst, end), uint64(tag))
}

var errAccount = errors.New("the account is not one of the harness app's")

// ParseAccount decodes the answer to a query. An empty answer is an account that was never used.
func ParseAccount(data []byte) (Account, error) {
	var account Account
	if len(data) == 0 {
		return account, nil
	}
	if len(data) < 8 || !uvarints(data[8:], &account.Locked, &account.Paid, &account.Refunded) {
		return Account{}, errAccount
	}
	account.Digest = binary.LittleEndian.Uint64(data)
	return account, nil
}
