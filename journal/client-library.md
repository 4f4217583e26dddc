# One client library, in a module with no requirements

The consumer package had its own connection and parser, and the operators' commands used go-redis for the same job, with its pool,
retries and timeouts all switched off. Both now use `client/`, and the binary fell from 41.9 MB to 27.7 MB.

`client/` has the parts that hold no policy: a connection, the parser, the meaning of refusals, and the map. The consumer's router
stays in `changes/`. It resends commands whose outcome is unknown, which is safe only because all of its commands can be repeated.

## The server's modules

The public packages import only the standard library, so Go compiles and downloads nothing else for them. But their module was the
server's. A program that imported them had 43 lines in `go list -m all`, and Go raised the modules that it shared to the server's
versions: one that asked for pflag 1.0.9 got 1.0.10. It now has 2 lines.

| Option | Why not |
|---|---|
| Give `changes/` and `client/` their own `go.mod` | The manual said to replace `example.com/baton` by a clone. A dependency's own replacements are ignored, so every such program would stop building. |
| Keep the root module for the library, and nest the server | `go install ./cmd/baton` would need a workspace, and `./...` would skip the server. |
| A second root for the same module path: `library/` | Chosen. It is a `go.mod` with no requirements, and links to the two packages. |

That changes no import path, and the old instructions still work. The first two were ruled out by reading Go's rules,
and not built. The examples use `library/`, so CI builds it.

The first try failed in `go mod tidy`, which also reads the tests of every package that a program imports. So the fake cluster that
those tests use is linked in too.

A module proxy does not serve links. If Baton is ever published under a real path, the first option becomes the right one, because
the nested modules can then be fetched.

## A client without TLS at a node with it

The node hung up, and the command said `EOF`. The client could try again with TLS to find out why, but that is a guess, and helps one
client. Go's TLS server reports a first record that is not TLS, with its first bytes. If they begin a command, the node answers
`-NOTLS`, which every Redis client prints.
