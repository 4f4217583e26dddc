# A gateway's crash closed every connection with TLS

**Found by** the manual, which listed it. An independent tester (a model) showed that each such crash under a pop lost the element. Off loopback, TLS is the default.

**Cause.** A connection's keys, counters and half-read records were inside `crypto/tls`, which cannot give them away.

| Design | Outcome |
|---|---|
| The supervisor speaks TLS, and relays | Not built. A subscription that waits in the relay is hidden from the reads that must follow it, and a handover could no longer replace the code for TLS. |
| The kernel's TLS | Not built. A trail needs exact counts of plaintext, and the kernel counts ciphertext. The machine that this was written on does not offer it either. |
| `crypto/tls` makes the handshake, and the records are Baton's, with their state in shared memory | Built, as `platform/sealing` |

**Fix.** On a supervised gateway, the handshake's key log gives the two secrets of TLS 1.3, or the master secret of 1.2. The kernel reads ciphertext straight into shared memory, and a record is sealed there and counted before any of it is sent. So the kernel's counts again say where a crash has left both, and the next gateway sends the same bytes. No nonce is used for two records.

Nodes, and gateways with no supervisor, use `crypto/tls` as before.

**Tests.** `TestAConnectionWithTLSOutlivesCrashesAndLosesNoElement` fails with v0.5.0. `TestAStreamLosesAndRepeatsNothingWhereverItsProcessIsKilled` runs against `crypto/tls`'s client. A run with OpenSSL's client went through a crash with each of the three suites, with padding, and with updates of the keys before and after. Under TLS 1.2 it lost none of three elements with each of AES-128, AES-256 and ChaCha20, and the first test failed until 1.2 was built.

**Cost.** Baton has its own code for TLS records, and the supervisor's memory holds the keys of open connections. A connection takes up to 100 KiB more. A client with only TLS 1.2 makes a full handshake each time, since `crypto/tls` logs no secret for a resumed one. With TLS, hiding crashes [costs about as much time](../gateway-crashes.md#measured) as without.

**What is left.** A crash still closes a connection whose client offers only ciphers with CBC. Their padding must be checked in constant time, which is too easy to get wrong for a second copy. To stop offering them would lock such clients out. A handover still moves no connection with TLS.
