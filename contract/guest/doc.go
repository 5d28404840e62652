// Package guest is the inside of a WebAssembly module that is written in Go. `ferry contract build` writes the one
// line that uses it:
//
//	func init() { guest.Serve(titles.Contract) }
//
// It builds only for GOOS=wasip1 and GOARCH=wasm, with -buildmode=c-shared. See docs/apps/modules.md.
package guest
