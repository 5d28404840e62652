// Package hsm is a signing.Token in a PKCS#11 module. It needs cgo, and only ferry-signer has it.
package hsm
