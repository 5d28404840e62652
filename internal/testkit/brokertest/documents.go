package brokertest

import (
	"crypto/sha256"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/txn"
)

// Document is what a gateway would vouch for, had an app uploaded this content.
func Document(content string) document.Ref {
	return document.Ref{ID: sha256.Sum256([]byte(content)), Size: uint64(len(content))}
}

// Documents reads what the state says of them.
func (l *Ledger) Documents(request *ledgerv1.DocumentsRequest) *ledgerv1.DocumentsResponse {
	l.t.Helper()
	answer, err := l.View().Documents(request)
	if err != nil {
		l.t.Fatal(err)
	}
	return answer
}

// Arrivals returns a gateway's word that each document which the ledger wants has come.
func (l *Ledger) Arrivals() (ops []txn.Op) {
	l.t.Helper()
	for _, want := range l.Documents(&ledgerv1.DocumentsRequest{WantsFrom: 1}).Wants {
		ops = append(ops, txn.Op{
			Kind: txn.Document, Action: txn.Arrived, Service: want.Service, Index: want.Number, Body: want.Id,
		})
	}
	return ops
}
