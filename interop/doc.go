// Package interop tests real Baton clusters against other people's software: Valkey, stock
// clients, and the libraries built on them. It is a module of its own, to keep them out of Baton's.
//
// The tests need the build tag interop, and the programs that docs/clients.md lists under "Testing clients":
//
//	go test -tags interop ./...
package interop
