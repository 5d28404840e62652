package app

import (
	"bytes"
	_ "embed" // for the payment's form
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"tidewater.example/ferry/contract"
)

// PaymentsName is the name under which ledgers register Payments.
const PaymentsName = "harness-payments"

var (
	//go:embed pacs008.xml
	indentedForm string
	// paymentForm is as a bank sends it, with nothing between its tags.
	paymentForm = strings.ReplaceAll(strings.Join(strings.Fields(indentedForm), " "), "> <", "><")

	errPayment = errors.New("the payment is malformed, or not the call's")
)

// Payments is the app for a hub that reads each call's pacs.008.
func Payments() contract.Contract {
	c := Contract()
	c.Decode = decodePayment
	c.Execute = func(ctx contract.Context, call contract.Call) ([]byte, error) {
		id, spec, _ := ParsePayload(call.Payload) // Decode has read it.
		if paid, _ := call.Decoded.(*payment); spec.Behaviour&Pay != 0 && !paid.isFor(id) {
			return nil, errPayment
		}
		return execute(ctx, call)
	}
	return c
}

func appendPayment(dst []byte, id ID) []byte {
	noise := mix(uint64(id), 2)
	return fmt.Appendf(dst, paymentForm, uint64(id), id.Amount(), iban(noise), iban(mix(noise, 3)), uint32(noise))
}

// iban makes up a German account.
func iban(seed uint64) string {
	account := fmt.Sprintf("%018d", seed%1e18)
	return fmt.Sprintf("DE%02d%s", 98-remainder(account+"DE00"), account)
}

// remainder is that of ISO 7064, in which a letter counts as two digits.
func remainder(text string) (left int) {
	for _, character := range text {
		if character >= 'A' {
			left = (100*left + int(character-'A') + 10) % 97
		} else {
			left = (10*left + int(character-'0')) % 97
		}
	}
	return left
}

// payment is what a hub needs of a pacs.008.
type payment struct {
	reference, amount string
	accounts          []string
}

func (p *payment) isFor(id ID) bool {
	return len(p.accounts) == 2 && p.reference == strconv.FormatUint(uint64(id), 10) &&
		p.amount == strconv.FormatUint(id.Amount(), 10)+".00"
}

// decodePayment reads the whole document, which must be well formed.
func decodePayment(payload []byte) (any, error) {
	_, spec, err := ParsePayload(payload)
	if err != nil || spec.Behaviour&Pay == 0 {
		return nil, err
	}
	reader := xml.NewDecoder(bytes.NewReader(payload[max(0, bytes.Index(payload, []byte("<?xml"))):]))
	var paid payment
	for element := ""; ; {
		token, err := reader.Token()
		switch token := token.(type) {
		case xml.StartElement:
			element = token.Name.Local
		case xml.CharData:
			if !paid.take(element, token) {
				return nil, errPayment
			}
		case nil:
			if !errors.Is(err, io.EOF) {
				return nil, errPayment
			}
			return &paid, nil
		}
	}
}

// take reports whether an element's text is sound.
func (p *payment) take(element string, text []byte) bool {
	switch element {
	case "EndToEndId":
		p.reference = string(text)
	case "IntrBkSttlmAmt":
		p.amount = string(text)
	case "IBAN":
		account := string(text)
		p.accounts = append(p.accounts, account)
		return len(account) > 4 && remainder(account[4:]+account[:4]) == 1
	}
	return true
}
