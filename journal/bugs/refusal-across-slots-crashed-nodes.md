# A refusal across slots crashed nodes

**Found by** an independent tester of users and rights (a model), at 4f054195.

**How it showed.** A user was narrowed, or lost its password, while its clients sent `MSET` through a gateway. Each node that refused one panicked, often all three. Any limited user could do the same with one `ONCE.ACROSS`.

**Cause.** A link assembles transactions across partitions on a track that runs nothing. Its executor was half built, with no server or client in its `Call`. The audit log later began to note refusals there.

**Fix.** That executor is built as every other is. A sweep in such a request, which crashed in the same way, is refused before it is noted as an operation.

**Test.** `TestARefusalAcrossSlotsIsAnswered`.
