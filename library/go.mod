// The public packages without the server. A program that replaces example.com/baton by this
// folder gets none of the server's requirements. The test helper is here because go mod tidy reads
// the tests of what a program imports. See journal/client-library.md.
module example.com/baton

go 1.26.8
