# A gateway's crash closed every connection with TLS

**Found by** the manual, which listed it. An independent tester (a model) showed that each such crash under a pop lost the element. Off loopback, TLS is the default.

**Cause.** A connection's keys, counters and half-read records were inside `crypto/tls`, which cannot give them away.

| Design | Outcome |
|---|---|
| The supervisor speaks TLS, and relays | Not built. A subscription that waits in the relay is hidden from the reads that must follow it, and a handover could no longer replace the code for TLS. |
| The kernel's TLS | Not built. A trail needs exact counts of plaintext, and the kernel counts ciphertext. The machine that this was written on does not offer it either. |
| `crypto/tls` makes the handshake, and the records are Baton's, with their state in shared memory | Built, for TLS 1.3, as `platform/sealing` |

**Fix.** On a supervised gateway, the handshake's key log gives the two secrets. The kernel reads ciphertext straight into shared memory, and a record is sealed there and counted before any of it is sent. So the kernel's counts again say where a crash has left both, and the next gateway sends the same bytes. No nonce is used for two records.

Nodes, and gateways with no supervisor, use `crypto/tls` as before.

**Tests.** `TestAConnectionWithTLSOutlivesCrashesAndLosesNoElement` fails with v0.5.0. `TestAStreamLosesAndRepeatsNothingWhereverItsProcessIsKilled` runs against `crypto/tls`'s client. A run with OpenSSL's client went through a crash with each of the three suites, with padding, and with updates of the keys before and after.

**Cost.** Baton has its own code for TLS records, and the supervisor's memory holds the keys of open connections. A connection takes up to 100 KiB more. With TLS, hiding crashes [costs about as much time](../gateway-crashes.md#measured) as without.

**What is left.** A crash still closes a connection with TLS 1.2, whose keys and records are different. It is not impossible, but was not built. A handover still moves no connection with TLS.
